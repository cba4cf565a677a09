"""A `Txn` that is pickled or deep-copied is the same request, or needs an ID of its own."""

import pickle
import unittest
from base64 import b64decode
from copy import deepcopy
from unittest import mock

from rig import APPLIED, LONG, failure, fake, in_loop

from catena import Invalid, NamedId, Txn, Unknown

# Release 0.8.0 pickled three: one without an ID, "order", and "tried", which began at 1000 and is in doubt.
RELEASED = """
gASV4wEAAAAAAABdlCiMC2NhdGVuYS5fdHhulIwDVHhulJOUKYGUfZQojAVfaG9tZZSMAXCUjAVfaGVyZZRoB4wGX3dob2xllGgBjAZfV2hvbGWUk5QpgZRO
fZQojAdyZXF1ZXN0lIwUY2F0ZW5hLnYxLmNhdGVuYV9wYjKUjA1Db21taXRSZXF1ZXN0lJOUKVKUfZSMCnNlcmlhbGl6ZWSUQw0KAXAiCBIEZ29sZDAKlHNi
jAJpZJROjAhhdHRlbXB0c5ROdYaUYnViaAMpgZR9lChoBmgHaAhoB2gJaAspgZROfZQoaA5oESlSlH2UaBRDDQoBcCIIEgRnb2xkMAqUc2JoFowLY2F0ZW5h
Ll9pZHOUjAdOYW1lZElklJOUKYGUXZQojAVvcmRlcpROZWJoF051hpRidWJoAymBlH2UKGgGaAdoCGgHaAloCymBlE59lChoDmgRKVKUfZRoFEMNCgFwIggS
BGdvbGQwCpRzYmgWaCIpgZRdlCiMBXRyaWVklE5lYmgXaCCMCEF0dGVtcHRzlJOUKYGUTn2UKIwIX3N0YXJ0ZWSUR0C6vxTcsvPejAhiZWdhbl9hdJRN6AOM
BWJvdW5klImMCGluX2RvdWJ0lIiMB3J1bm5pbmeUSwB1hpRidYaUYnViZS4=
"""


def pickled(txn: Txn) -> Txn:
    copy: Txn = pickle.loads(pickle.dumps(txn))
    return copy


class Copies(unittest.TestCase):
    @in_loop
    async def test_each_copy_of_a_template_needs_its_own_id(self) -> None:
        for stamp in (pickled, deepcopy):
            async with fake(APPLIED) as node, node.client() as client:
                template = Txn("p").add("gold", 5)
                for order in "ab":
                    reward = stamp(stamp(template))
                    with self.assertRaisesRegex(Invalid, "with_id"):
                        await client.commit(reward)
                    await client.commit(reward.with_id(order).add(order, 1))
                self.assertEqual([(call.commit.id, len(call.commit.ops)) for call in node.calls], [("a", 2), ("b", 2)])
                await client.commit(template)

    @in_loop
    async def test_a_queued_txn_begins_when_it_gets_its_id(self) -> None:
        async with fake(APPLIED) as node, node.client() as client:
            job = pickled(Txn("p").add("gold", 5))
            with mock.patch("catena._ids._now_ms", lambda: 1000):
                await client.commit(job.with_id(NamedId("order", keep=LONG)))
            self.assertEqual(node.calls[0].commit.began_at_ms, 1000)

    @in_loop
    async def test_the_pickles_of_a_release_load(self) -> None:
        template, order, tried = pickle.loads(b64decode(RELEASED))
        async with fake(APPLIED, failure("RETRYABLE", "FROZEN")) as node, node.client() as client:
            with self.assertRaisesRegex(Invalid, "with_id"):
                await client.commit(template)
            await client.commit(order)
            with self.assertRaises(Unknown):
                await client.commit(tried)
            first, second = (call.commit for call in node.calls[:2])
            self.assertEqual((first.id, first.ops[0].add, second.id, second.began_at_ms), ("order", 5, "tried", 1000))
