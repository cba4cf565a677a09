// Package cross is the protocol for calls over several partitions. It is pure: it has no I/O,
// clock or goroutine. The store gives it messages and the time, and logs the records that it asks for.
//
// The first partition of a call is its home, and the others are guests.
//
//  1. The home's head sends each guest a Prepare with its part, under the name of a new attempt.
//  2. The guest runs the part and logs a Hold, which keeps every key that the part names as it is. The
//     hold's version is its voucher. The guest repeats a Vote until it is answered, and never drops a hold by itself.
//  3. With all votes counted, the home runs its own part as an ordinary commit. If every part
//     applies, the same entry has a Decision with the vouchers. That is the commit's instant.
//  4. The home answers a Vote with Commit if a decision has its voucher, and counts it if the attempt
//     is live and has no other. Otherwise it answers Abort. It sends Abort for a counted voucher only as it ends the attempt.
//  5. Commit and Abort act only on the hold with their voucher. A guest answers Commit with
//     Done, even if it has no such hold. The home forgets a decision once all its guests have.
//  6. A call that clashes with a hold waits, and the oldest goes first. The holder is asked to give way if it is younger.
//     But a Prepare may follow older holds of its own home (follow.go), and a call may pass a credit whose vote has not left (pass.go).
//
// No message but a Prepare may leave before the head's next entry has committed, even an empty one.
// That shows that its sender was still the head, and that the state which it speaks of is durable.
//
// Time-outs decide when to repeat or give up, never what is true.
package cross
