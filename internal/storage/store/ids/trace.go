package ids

// A trace bars a name until its own end, or until its use is erased. No fence lifts it, since a home whose rows are older
// than the guest's cannot know all uses before a time. So a thaw, a copy or a resolve may move a fence freely.

// Trace is what a guest keeps of a named ID whose commit has changed it. The zero value is none.
type Trace struct {
	// Began is when the call began, or else when its home sent it, and End a time by which the ID ends, or zero for never.
	// That is MostAhead past the keep, counted from the Prepare, which allows for the wait for the outcome and for fast clocks.
	Began, End Millis
}

// Past is what a home can say of the earlier uses of a name.
type Past struct {
	// Erased is as in Remnant.
	Erased Millis
	// Fence has the name's last end. It takes at most the allowance off a trace's End, so that a name can be used again at once.
	// No call runs by it where the trace may be that of a lost use, whose ID ends some time within the allowance.
	Fence Fence
}

// Bars reports whether the traced use may be that of the call.
func (t Trace) Bars(c *Call, past Past) bool {
	switch {
	case t.Began == 0 || t.Began < past.Erased:
		return false
	case t.End == 0:
		return true
	case t.Began < past.Fence.Passes() && t.End-MostAhead <= past.Fence.Gone:
		return false
	}
	return !c.Dated || c.Began < t.End
}

// FollowsEnd reports whether the call may have begun within the allowance of the traces of its name's last use.
func (c *Call) FollowsEnd(f Fence) bool { return f.Gone != 0 && c.Dated && c.Began < f.Gone+MostAhead }

// PastTold returns what a guest goes by, for a call that its home has sent at a time. The Prepare has no room for the fence,
// but one that a call FollowsEnd has passed is before both times.
func (c *Call) PastTold(erased Millis, followsEnd bool, sent Millis) Past {
	if !followsEnd {
		return Past{Erased: erased}
	}
	return Past{erased, Fence{min(c.Began, sent), c.Began}}
}
