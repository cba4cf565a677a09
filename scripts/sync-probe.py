#!/usr/bin/env python3
"""Overwrites and syncs one block of FILE every 5 ms until it is stopped, to show what the disk itself gives.

Each line of output is when a write began, in seconds since 1970, and how many milliseconds it took with its sync.
"""
import mmap
import os
import sys
import time

file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
block = mmap.mmap(-1, 4096)
while True:
    began = time.time()
    os.pwrite(file, block, 0)
    os.fdatasync(file)
    print(f"{began:.3f} {(time.time() - began) * 1000:.3f}", flush=True)
    time.sleep(0.005)
