# A lost answer could go unchecked

Area: clients. State: fixed.

**Found by** `TestEachFrameArrivesOnceWhateverBefallsDatagrams`, in 3 of about 50 runs under the race detector, soon after checks had stopped moving answers to the stream.

**Cause.** As I read it, a check was written before the repair that the last report had asked for. Its report so said that no more answers would come by datagram. The call's late datagram then came before its repair, and was answered that way. If that answer was lost, the call waited for the link's next datagram.

**Fix.** A report that lacks any parcel calls for another check. 126 runs then passed.

**Test.** `TestAParcelWhoseRepairIsOnItsWayNeedsAnotherCheck`.
