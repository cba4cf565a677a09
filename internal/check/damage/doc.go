// Package damage has only tests. They harm the files in the folders of real
// nodes, and check that no answer is ever older than an acknowledged write.
package damage
