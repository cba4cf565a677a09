package disk

import (
	"path/filepath"

	"example.com/catena/internal/base/files/owned"
)

const (
	// batchPrefix starts the name of a file that is being written for ingestion.
	batchPrefix  = "batch-"
	batchPattern = batchPrefix + owned.Decimal
	// fileNumber is as Pebble writes it.
	fileNumber   = `[0-9]{6,}`
	tablePattern = fileNumber + `\.sst`

	// FilePattern matches the name of each file that this package or Pebble makes in a database's folder.
	FilePattern = tablePattern + `|` + batchPattern + `|LOCK|(MANIFEST|OPTIONS)-` + fileNumber + `|` + fileNumber + `\.log|temporary\.` + fileNumber + `\.dbtmp|` +
		`marker\.[a-z-]+\.` + fileNumber + `\.(MANIFEST-)?[0-9]+`
)

var fileNames, tableNames, batchNames = owned.Matching(FilePattern), owned.Matching(tablePattern), owned.Matching(batchPattern)

// List hides others' files from Pebble, which would take a copy of a marker for the marker, and call the database corrupt.
func (t *tableFS) List(dir string) ([]string, error) { return fileNames.List(t.FS, dir) }

// HoldsData reports whether a file in a database's folder has keys in it.
func HoldsData(path string) bool { return tableNames.Has(filepath.Base(path)) }

// IsBatch reports whether a file belongs to a Batch.
func IsBatch(path string) bool { return batchNames.Has(filepath.Base(path)) }
