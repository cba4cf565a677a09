"""The client at a fork, in a finalizer, at exit, and without Python's default executor."""

import asyncio
import subprocess
import sys
import textwrap
import unittest
from unittest import mock

from rig import APPLIED, LONG, fake, in_loop

from catena._net.dialer import targets_of

OPENING = f"""
import asyncio, atexit, gc, os, sys, threading
import catena
def connect(address=sys.argv[1]):
    return catena.Client(address, timeout={LONG / 2}, patience=100)
def pay(client):
    try:
        print(client.commit(catena.Txn("p").add("gold", 1)).version, flush=True)
    except RuntimeError as error:
        print(error, flush=True)
"""


async def output_of(program: str) -> str:
    async with fake(APPLIED) as node:
        command = [sys.executable, "-W", "ignore", "-c", OPENING + textwrap.dedent(program), node.address]
        return await asyncio.to_thread(subprocess.check_output, command, text=True, timeout=LONG)


class Process(unittest.TestCase):
    @in_loop
    async def test_it_connects_once_the_main_thread_has_ended(self) -> None:
        program = """
            def serve():
                threading.main_thread().join()
                pay(by_number)
                pay(by_name)
            import concurrent.futures.thread
            by_number, by_name = connect(), connect(sys.argv[1].replace("127.0.0.1", "localhost"))
            pay(connect())
            threading.Thread(target=serve).start()
        """
        self.assertEqual(await output_of(program), "7\n7\n7\n")

    @in_loop
    async def test_a_finalizer_in_its_own_thread_hangs_nothing(self) -> None:
        program = """
            class Report:
                def __del__(self):
                    pay(self.client)
                    self.client.close()
            gc.disable()
            report = Report()
            report.client, report.cycle = connect(), report
            del report
            async def collect():
                gc.collect()
            catena._blocking._wait(collect())
            pay(connect())
        """
        self.assertRegex(await output_of(program), r"^a finalizer cannot .*\n7\n$")

    @in_loop
    async def test_it_can_be_closed_while_python_exits(self) -> None:
        program = """
            def payments():
                with connect() as client:
                    yield pay(client)
            unfinished = payments()
            next(unfinished)
        """
        self.assertEqual(await output_of(program), "7\n")

    @in_loop
    async def test_a_forked_child_is_told_why_it_has_no_client(self) -> None:
        program = """
            pay(client := connect())
            if os.fork() == 0:
                pay(client)
                pay(connect())
                client.close()
                os._exit(0)
            os.wait()
            pay(client)
        """
        self.assertRegex(await output_of(program), r"^7\n(no client works after a fork.*\n){2}7\n$")

    @in_loop
    async def test_the_final_dot_of_a_name_is_only_for_the_resolver(self) -> None:
        with mock.patch("socket.getaddrinfo", return_value=[(("127.0.0.1", 0),)]) as look_up:
            [target] = await targets_of("db.test.:7400")
        self.assertEqual((look_up.call_args.args[0], target.host), ("db.test.", "db.test"))
