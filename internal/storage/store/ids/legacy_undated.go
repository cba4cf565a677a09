package ids

// LegacyErasure returns what the end of a use that had guests must join to its remnant. Up to release 0.8.0 the traces of an
// undated call had no end, so this erases them. They have the time of the Prepare, which is not past Made.
//
// That covers all earlier uses too. So a home that has had a loss, and may lack one, must leave it out.
func (s Stamp) LegacyErasure(end Millis) Remnant {
	if s.Dated || s.TracesEnd {
		return Remnant{}
	} else if s.Made == 0 {
		return Remnant{Until: Never, Erased: end}
	}
	return Remnant{Fence{From: s.Made + 1}, Never, s.Made + 1}
}
