"""Makes one read for the contract tests, and prints how it ended.

python reach.py ADDRESS SECONDS CA CERT KEY
"""

import sys

import catena

with catena.Client(sys.argv[1], timeout=int(sys.argv[2]), tls=catena.Tls(*sys.argv[3:])) as client:
    try:
        client.get("p", "k")
        print("APPLIED")
    except catena.CatenaError as error:
        print(error.outcome, error)
