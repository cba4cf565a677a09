"""Sorts the samples of Go's CPU profiles into kinds of work."""
import re
import subprocess
from collections import Counter
from pathlib import Path

# A sample belongs to the first kind that matches its stack, which is one line with the innermost function first.
KINDS = {
    "garbage collection": r"runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge)",
    "sleeping and waking threads": r"^\S*(futex|usleep|osyield|Epoll|epoll)|[Ee]poll|runtime\.(schedule|sysmon|wakep)\b",
    "the kernel's sockets": r"^\S*[Ss]yscall\S*( \S+){0,6} (net\.|\S*base/net/)",
    "the kernel's files": r"^\S*[Ss]yscall.*( os\.|/wal\.|/store/|/vfs\.|base/files)",
    "other system calls": r"^\S*[Ss]yscall",
    "TLS": r"crypto/tls\.",
    "computing": r"",
}


def shares(paths: list[Path]) -> dict[str, float]:
    command = ["go", "tool", "pprof", "-symbolize=none", "-sample_index=samples", "-traces", *map(str, paths)]
    found: Counter[str] = Counter()
    for trace in re.split(r"-+\+-+\n", subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout)[1:]:
        if counted := re.search(r"^ *(\d+) +(\S.*)", trace, re.MULTILINE | re.DOTALL):
            stack = " ".join(counted[2].split())
            found[next(kind for kind, pattern in KINDS.items() if re.search(pattern, stack))] += int(counted[1])
    return {kind: count / found.total() for kind, count in found.most_common()}
