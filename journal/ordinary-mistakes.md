# Ordinary mistakes in a caller

Checks from outside made the slips that game code makes, and each corrupted an economy without an error. The README's JSON trade with a price of -1000 paid the buyer. An outage was HTTP 200 with no items. An empty prefix wiped a realm, a zero ID paid twice, and an empty commit used its ID up.

## Spend

JSON, gRPC and the command now have the Go client's `Spend`. It encodes as an `add` with a floor of zero, so an order that was recorded in the older spelling replays in the newer one. The price of that is that the head cannot tell a negative spend from a credit, and the check is in the client, which every gateway call passes through.

I considered refusing a negative `add` with no floor. That breaks debts and scores, which are documented, and does nothing about a negative price, which turns into a positive `add`.

## Only success is a success

| Option | Verdict |
|---|---|
| Connect's errors as they are, on every path | The outcome is in base64, or in a `debug` field that the protocol says not to rely on. Refused, invalid and too old would all be 400, and older callers read 400 as "nothing happened", which too old is not |
| A handler of our own for `/v1/` | A second copy of timeouts, compression and size limits |
| A new message for failures | Stubs that are already generated could not decode it |
| Connect's error with the call's own response as its detail, unpacked again for `/v1/` | Chosen. A failure's body under `/v1/` is what it was, and only the status is new |

A failure now travels in gRPC trailers, which many libraries limit to 8 KiB, and its message is there three times. A key of 1 KiB can be quoted as 4 KiB, so the middle of a long message is cut. Otherwise a final refusal could arrive as a transport error.

## Unset values

An empty prefix and an empty commit were valid, so clusters hold IDs with such bodies, and an ID's first outcome must replay.

- **A check in `Request.Parse`** was my first plan. It runs before the ID is looked up, so the retry of an applied write would be told that nothing had changed. The same goes for a check in the client. So the head checks, after the look-up.
- **An operation code for clearing** changes the fingerprint. A program that moves from `DeletePrefix("")` to `ClearPartition()` would get `ID_REUSED` for its old IDs.
- **One bit beside the request's kind** says that the body is meant. The fingerprint and the log do not cover it, so nothing stored changes. An older client never sets it, and so is protected too. Chosen.

The bit also lets an `UpdateWithID` function decide to do nothing, as before. I recorded a wipe, an empty commit, a payment and a refusal with d587147, restarted on the same folders, and all replayed, in the older spellings and the newer ones.

The zero ID and an empty cluster ID never reach a server, so the client and the command refuse them.

## Escrow

The example took the price before it knew that the seller could be addressed. It now checks all three steps first. That alone leaves the records that exist, so an invalid second step cancels the trade, and `Recover` goes past a record that fails. Refunding on an invalid seller made `Cancel` dangerous with a mistyped trade, so the last step now requires the very record that was stored. The bodies of the first two steps are unchanged, since their IDs are recorded.
