package feed

import "example.com/catena/internal/base/cluster"

// NewsPath is where nodes and members serve News, and nodes take it, as JSON. The parameter "since" is the version that it follows.
const NewsPath = "/internal/membership/news"

// MaxNews bounds its size.
const MaxNews = 64 << 20

// News is a part of the map that does not come from the leader, with the service that it is of.
type News struct {
	Binding cluster.Binding
	Delta   cluster.Delta
}
