# A resolve did not settle a name that was used again

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** The second use of a daily name ended as unknown. Its resolve was too old, so the program looked at the data and paid under a new ID. Then the first attempt arrived, and paid too.

**Cause.** The mark of the first use, which an earlier fix had added, turned the resolve away before it did anything.

**Fix.** The answer stays "too old", since the resolve may be about the first use. But it now renews the mark, which stops every call that has begun. A cancellation would have barred the name for good.

**Cost.** For a minute, a new call with that name must begin again. The fence first lasted as long as the mark did, and so missed late calls. It now [stays for good](../one-fence.md).

**Test.** `TestAResolveThatIsTooOldStillStopsACallOnItsWay`.
