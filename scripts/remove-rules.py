#!/usr/bin/env python3
"""Removes each rule of commits over several partitions, of moves, of named IDs, of restores and of replays in turn, and prints the first seed of the simulator, or test, that fails.

    scripts/remove-rules.py [SEEDS] [RULE...]

Run it from the repository's root. It changes no file there. It fails if a removal goes unnoticed.
"""

import json
import pathlib
import re
import subprocess
import sys
import tempfile

CROSS, STORE = "internal/storage/cross/", "internal/storage/store/"


def early(verb):
    return CROSS + "message.go", "&& !m.Unheld {\n\t\th.mail", f"&& !m.Unheld || m.Verb == {verb} {{\n\t\th.mail"


def ignores_holds(which):
    return STORE + "crossing.go", "return blocked, nil", f"return blocked && !({which}), nil"


def rechecks_not(what):
    return STORE + "write.go", what, what + " && x.view.call.turn == nil"


# Each is a file, a text that it has once, and what takes that text's place.
RULES = {
    "vote-waits-for-commit": early("Vote"),
    "commit-waits-for-commit": early("Commit"),
    "abort-waits-for-commit": early("Abort"),
    "done-waits-for-commit": early("Done"),
    "parcel-waits-for-commit": ("internal/replication/replica/parcels.go", "at.Seq > committed.Seq {", "at.Seq > committed.Seq+1 {"),
    "state-ends-with-head": (STORE + "crossing.go", "if s.head = nil; h == nil {", "if true {"),
    "abort-ends-attempt": (CROSS + "home.go", "true, h.newName(), repeater{}", "true, map[bool]Name{true: h.newName(), false: a.name}[a.name == Name{}], repeater{}"),
    "commit-needs-voucher": (CROSS + "table.go", "; g.Voucher == voucher {", "; true {"),
    "abort-needs-voucher": (CROSS + "table.go", "h != nil && h.Voucher == voucher", "h != nil"),
    "decision-answers-vote": (CROSS + "home.go", "case g != nil:", "case g != nil && false:"),
    "reads-are-held": (CROSS + "use.go", "return m != other || m == Writes", "return m != other && m != Reads || m == Writes"),
    "ranges-are-held": (CROSS + "index.go", "if !has {", "if !has || !uses.needsTrees() {"),
    "add-waits-for-credit": (CROSS + "use.go", "return m != other || m == Writes", "return m != other && m+other != Writes+Credits || m == Writes && other == Writes"),
    "failure-is-held": (STORE + "guest.go", "\tx.staged = cross.AppendEffects", "\tif result.Outcome.Status != wire.Applied {\n\t\theld.Uses = nil\n\t}\n\tx.staged = cross.AppendEffects"),
    "prepare-waits": ignores_holds("v.call.isErrand()"),
    "commit-waits": ignores_holds("!v.call.isErrand() && !r.Spans && !r.Queued"),
    "home-waits": ignores_holds("r.Spans"),
    "queued-read-waits": ignores_holds("!v.call.isErrand() && !r.Spans && r.Queued"),
    "member-turns-read-away": (STORE + "pending.go", "!s.pending.MayHold(r.Partition)", "true"),
    "expiry-waits": (STORE + "expiry.go", " || x.isHeld(r.Partition, key)", ""),
    "own-write-waits": (STORE + "admit.go", "if x.newestPending().Clashes(", "if false && x.newestPending().Clashes("),
    "decision-checks-id": rechecks_not("case ruling.Answer == ids.Replay"),
    "decision-checks-freeze": rechecks_not("case x.overlay.Meta.Origin.Frozen"),
    "guest-checks-freeze": (STORE + "guest.go", "case r.Kind != wire.KindRead && x.overlay", "case false && x.overlay"),
    "all-guests-say-done": (CROSS + "home.go", "c.done == 1<<len(c.Guests)-1", "c.done != 0"),
    "vote-is-repeated": (CROSS + "guest.go", "if h.now >= held.due {", "if false {"),
    "commit-is-repeated": (CROSS + "head.go", "if h.now >= c.due {", "if false {"),
    "flush-stores-holds": (STORE + "flush.go", "= 0, s.pending.Append(nil)", "= 0, nil"),
    "moved-value-arrives": (CROSS + "records.go", "\tDeliver(writes, moved)\n", ""),
    "follower-sees-leaders": (STORE + "guest.go", "held.Change(name, value)", "_ = held"),
    "follower-awaits-decision": (CROSS + "follow.go", "a.leaders+1", "a.leaders"),
    "follower-ends-with-leader": (CROSS + "follow.go", "case f.voucher != decided:", "case false:"),
    "leader-must-be-known": (CROSS + "follow.go", "h.Committed(name, voucher) == nil", "false"),
    "follower-applies-later": (STORE + "guest.go", "x.head.MustWait(t, held) {", "false {"),
    "follower-reads-nothing": (CROSS + "follow.go", " || a.Mode == Reads || b.Mode == Reads", ""),
    "pass-needs-kept-vote": (CROSS + "pass.go", " || *held.onlyVote != kept", ""),
    "pass-recalls-vote": (CROSS + "pass.go", "*held.onlyVote = recalled", ""),
    "pass-only-credits": (CROSS + "pass.go", "u.Mode != Credits || ", ""),
    "pass-only-adds": (CROSS + "pass.go", " || !onlyAdds(ops, u.Key)", ""),
    "pass-needs-only-vote": (CROSS + "guest.go", "held.onlyVote = nil", ""),
    "letter-carries-time": (CROSS + "head.go", "h.time = max(h.time, m.Time)", ""),
    "move-follows-changes": (STORE + "execute.go", "w.follow(l.Changes[first:])", "_ = w"),
    "move-skips-outdated-rows": (STORE + "movesource.go", "if !x.mover.isOutdated(c) {", "if true {"),
    "move-waits-for-flush": (STORE + "movescan.go", "after: x.now.At.Seq - 1,", "after: 0,"),
    "move-takes-ids": (STORE + "movescan.go", "if !erasing {", "if false {"),
    "move-takes-holds": (STORE + "movesource.go", "nil), pending.Append(nil)", "nil), nil"),
    "move-takes-the-rest": (STORE + "movesource.go", "bytes.Join(w.backlog, nil)", "bytes.Clone(nil)"),
    "move-counts-pieces": (STORE + "movetarget.go", "m.Count != in.Count:", "false:"),
    "move-waits-for-erasure": (STORE + "movetarget.go", "case state.Moves.HasRowsIn(m.HashRange):", "case false:"),
    "calls-wait-for-acquire": (STORE + "mover.go", "x.overlay.lastLoad = x.now.At.Seq", ""),
    "release-ends-holds": (STORE + "moverecord.go", "v.shard.pending.Release(p.HashRange)", ""),
    "doubt-closes-the-shard": (STORE + "ranges.go", "if s.inDoubt(state) {", "if false {"),
    "erased-ids-are-void": (STORE + "record/idkeys.go", "return last > 0 &&", "return last < 0 &&"),
    "erasure-ends-a-flush": (STORE + "apply.go", " || asked.Freeze", ""),
    "survey-passes-all-jumps": ("internal/storage/move/survey.go", "ceiling.Count(a.Head)", ""),
    "survey-gives-ranges-up": ("internal/storage/move/survey.go", "theirs.Since > ours.Since", "false"),
    "cancel-stops-move": (STORE + "movesource.go", 's.mover.abandon("it was cancelled")', ""),
    "cancelled-copy-is-erased": (STORE + "record/moverecord.go", "state.In = nil\n\t\tstate.Discard(p.HashRange)", "state.In = nil"),
    "consumer-leaves-with-range": (STORE + "feed/read.go", "leaves && p.Version == through", "false"),
    "consumer-waits-for-range": (STORE + "feed/places.go", "in != nil && in.Overlaps(p.HashRange)", "in != nil && false"),
    "consumer-finds-its-arrival": (STORE + "feed/places.go", " && h.After == p.Version", ""),
    "guest-knows-lost-commit": (STORE + "trace.go", "return splitByLoss", "return nil"),
    "end-leaves-remnant": (STORE + "namedid.go", "x.addRemnant(r, record.StampIn(", "_ = (record.StampIn("),
    "erasure-leaves-remnant": (STORE + "remnant.go", "\tx.log(&record.NamedID{Partition: partition, Name: record.RemnantName(name), Verdict: record.RemnantValue(m)})\n", ""),
    "id-is-kept": (STORE + "namedid.go", "wire.Deadline(max(r.Keep, wire.LeastKeep))", "wire.Deadline(r.Keep)"),
    "call-ahead-is-fenced": (STORE + "namedid.go", "; call.BeginsAfter(end) {", "; false {"),
    "replay-ahead-is-fenced": (STORE + "ids/judge.go", "ruling.Remnant = c.RemnantAfter(o.End)", ""),
    "forget-names-its-use": (STORE + "namedid.go", "record.IsSameUse(row.Bytes, r.Verdict.Bytes)", "row.Bytes != nil"),
    "outcome-is-not-for-older-call": (STORE + "ids/judge.go", "ruling = fence.judge(c, o.Stamp.Made, s.Time)", ""),
    "name-is-free-after-end": (STORE + "ids/judge.go", "case c.Began < f.Gone:", "case f.Gone != 0:"),
    "lock-turns-calls-away": (STORE + "lock.go", "lock = s.pending.Lock(r.Partition)", "_ = lock"),
    "late-taking-does-nothing": (STORE + "lock.go", "(late || s.Content != lock.Content)", "s.Content != lock.Content"),
    "taking-is-called-off": (STORE + "lock.go", "return late, nil", "return true, nil"),
    "step-needs-own-lock": (STORE + "lock.go", "case !own:", "case held == nil:"),
    "step-takes-effect-once": (STORE + "lock.go", "s.Steps <= lock.Steps:\n\t\treturn true", "s.Steps <= lock.Steps:\n\t\treturn false"),
    "giving-up-names-content": (STORE + "lock.go", "s.Act == record.GiveUpLock && s.Content != lock.Content", "false"),
    "giving-up-deletes-keys": (STORE + "lock.go", "Effects: record.DeleteAll(s.Partition)}", "Effects: s.Effects}"),
    "restore-waits-for-holds": (STORE + "lock.go", "case pending.HeldByCalls(s.Partition):", "case false:"),
    "undone-id-is-fenced": (STORE + "lock.go", "i == 0 || !record.IsTombstone(&id.Value)", "i == 0"),
    "undone-id-is-not-applied": (STORE + "ids/judge.go", "case o.Undone:", "case false:"),
    "replay-keeps-its-order": (STORE + "record/replay.go", " || m.Origin.Replayed != p.At", ""),
    "replay-waits-for-backup": (STORE + "record/replay.go", " || m.Origin.rows() < p.Rows", ""),
    "replay-takes-ids": (STORE + "record/replay.go", "return row, len(r.Verdict) > 0", "return row, len(r.Verdict) > 0 && r.Named"),
    "replay-deletes-prefixes": (STORE + "restore.go", "s.rows.DeletePrefix(r.Partition, c.Key.Name, local)", ""),
    "promotion-names-its-point": (STORE + "record/replay.go", "at == p.At && ", ""),
}

# Time-outs hide these from the simulator, or it has no such case. Scripts in the store's tests have.
SCRIPTED = {
    "recheck-waits-for-commit": early("Prepare"),
    "recheck-needs-same-voucher": (CROSS + "unheld.go", "a.voucher != a.firstVoucher", "false"),
    "holder-gives-way": (CROSS + "guest.go", "held.Age > t.Age &&", "false &&"),
    "prepare-waits-in-line": (CROSS + "line.go", "; older != nil {", "; false {"),
    "stuck-call-is-passed": (CROSS + "line.go", " && !other.stuck", ""),
    "home-frees-guests": (CROSS + "home.go", "impatient := t.asleep &&", "impatient := false &&"),
    "credits-cannot-overflow": (STORE + "crossing.go", " || !cross.TakesCredits(&value)", ""),
    "pass-cannot-overflow": (STORE + "crossing.go", " || !cross.TakesCredits(&counter)", ""),
    "pass-adds-little": (CROSS + "pass.go", " || !isCreditable(op.N)", ""),
    "recalls-are-bounded": (CROSS + "pass.go", "held.recalls++", ""),
    "only-owner-answers": (STORE + "crossing.go", "; owner != x.ID {", "; owner < x.ID {"),
    "follower-is-aborted-too": (CROSS + "follow.go", "if other.follows(held) {", "if false {"),
    "attempt-ends-with-range": (CROSS + "head.go", "if slices.Equal(ranges, h.ranges) {", "if true {"),
}


def first_failure(rule, seeds, folder):
    path, old, new = (RULES | SCRIPTED)[rule]
    source = pathlib.Path(path).resolve()
    if source.read_text().count(old) != 1:
        sys.exit(f"{rule}: {path} no longer has {old!r} exactly once")
    (folder / "changed.go").write_text(source.read_text().replace(old, new))
    (folder / "overlay.json").write_text(json.dumps({"Replace": {str(source): str(folder / "changed.go")}}))
    if rule in SCRIPTED:
        tests = "|".join(re.findall(r"^func (Test\w+)", "".join(p.read_text() for p in pathlib.Path(STORE).glob("crossing*_test.go")), re.MULTILINE))
        run = subprocess.run(["go", "test", "-overlay", folder / "overlay.json", "-run", tests, "./" + STORE], capture_output=True, text=True, check=False)
        return re.search(r"--- FAIL: \w+", run.stdout)
    subprocess.run(["go", "build", "-overlay", folder / "overlay.json", "-o", folder / "simulate", "./cmd/simulate"], check=True)
    run = subprocess.run([folder / "simulate", "--count", seeds, "--failures", "1"], capture_output=True, text=True, check=False)
    return re.search(r"^seed \d+: .*", run.stdout + run.stderr, re.MULTILINE)


def main():
    missed = False
    with tempfile.TemporaryDirectory() as folder:
        for rule in sys.argv[2:] or RULES | SCRIPTED:
            failure = first_failure(rule, (sys.argv[1:] or ["20000"])[0], pathlib.Path(folder))
            missed = missed or not failure
            print(f"{rule:24}", failure.group()[:130] if failure else "NOT NOTICED", flush=True)
    sys.exit(missed)


main()
