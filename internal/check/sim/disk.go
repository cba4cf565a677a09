package sim

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/pairs"
)

// disk is what a node durably has.
type disk struct {
	runs     []cluster.RunID
	binding  cluster.Binding
	levels   release.Levels
	joined   cluster.Generation
	memos    []cluster.Memo
	racks    int
	count    int
	layout   cluster.Layout
	origins  cluster.Origins
	removals cluster.Removals
	copies   []*shardCopy
	// disowned has the shards whose databases the log has disowned, and leftOver those whose files are still there.
	disowned, leftOver []*shard
	aside              []asideEntry
	asideFiles         []cluster.AsideFile
}

// shardCopy is the durable log and database of one shard.
type shardCopy struct {
	shard   *shard
	history cluster.History
	// log is indexed by sequence number, and has a zero entry where it has none.
	log []cluster.Entry
	// commits has the commit point that each of those was logged with.
	commits []cluster.Seq
	// database is the position of content.
	database cluster.Position
	content  pairs.Map
	damaged  bool
	// hasDatabase is false while the copy is only a log, and listed says that the catalog has it.
	hasDatabase, listed bool
	// lost has the entries that were synced, and that a bad block took later.
	lost []cluster.Entry
}

func (d *disk) copyOf(s *shard) *shardCopy {
	for _, c := range d.copies {
		if c.shard == s {
			return c
		}
	}
	return nil
}

func (d *disk) ensureCopy(s *shard) *shardCopy {
	if d.copyOf(s) == nil {
		d.copies = append(d.copies, &shardCopy{shard: s})
	}
	return d.copyOf(s)
}

func (d *disk) clone() disk {
	image := *d
	image.runs, image.copies = slices.Clone(d.runs), nil
	for _, c := range d.copies {
		twin := *c
		twin.log, twin.commits = slices.Clone(c.log), slices.Clone(c.commits)
		image.copies = append(image.copies, &twin)
	}
	return image
}

func (c *shardCopy) entry(seq cluster.Seq) (cluster.Entry, bool) {
	if seq >= cluster.Seq(len(c.log)) {
		return cluster.Entry{}, false
	}
	return c.log[seq], c.log[seq].Epoch != 0
}

// lostAt returns the entry at p, if a bad block has taken it and the copy has not been mended since.
func (c *shardCopy) lostAt(p cluster.Position) (cluster.Entry, bool) {
	for i := 0; c != nil && c.damaged && i < len(c.lost); i++ {
		if c.lost[i].Position == p {
			return c.lost[i], true
		}
	}
	return cluster.Entry{}, false
}

// holds reports whether the log or a sound database has the committed entry at p.
func (c *shardCopy) holds(p cluster.Position) bool {
	if c == nil {
		return false
	}
	e, _ := c.entry(p.Seq)
	return e.Position == p || !c.damaged && p.Seq <= c.database.Seq
}

// read returns up to limit consecutive entries from the start of span.
func (c *shardCopy) read(span cluster.Span, limit int) []cluster.Entry {
	var entries []cluster.Entry
	for seq := span.First; c != nil && seq <= span.Last && len(entries) < limit; seq++ {
		e, found := c.entry(seq)
		if !found {
			break
		}
		entries = append(entries, e)
	}
	return entries
}

func (c *shardCopy) spans() (spans []cluster.Span) {
	for _, e := range c.log {
		switch last := len(spans) - 1; {
		case e.Epoch == 0:
		case last >= 0 && spans[last].Last+1 == e.Seq:
			spans[last].Last++
		default:
			spans = append(spans, cluster.Span{First: e.Seq, Last: e.Seq})
		}
	}
	return spans
}

func (c *shardCopy) add(e cluster.Entry, commit cluster.Seq) {
	if more := int(e.Seq) + 1 - len(c.log); more > 0 {
		c.log = append(c.log, make([]cluster.Entry, more)...)
		c.commits = append(c.commits, make([]cluster.Seq, more)...)
	}
	c.log[e.Seq], c.commits[e.Seq] = e, commit
}

func (c *shardCopy) emptyDatabase() { c.database, c.content = cluster.Position{}, pairs.Map{} }
