// Package record defines a shard's state and all that changes it: the records in a log's entries, the Meta
// and the rows that they change, and the stored form of each. See internal/storage/store/FORMAT.md.
//
// It keeps no state, and reads no disk and no clock. What a record does follows from the record and the Meta
// alone, so every replica that reads the same entries has the same state. Package store decides which records to log.
package record
