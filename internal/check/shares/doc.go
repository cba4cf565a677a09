// Package shares times a quiet partition on real processes, while another partition
// of the same shard is as busy as its clients can make it. It has only a benchmark:
//
//	go test ./internal/check/shares -run '^$' -bench . -benchtime 1x
package shares
