package protocol

import "time"

// MaxPieceRows bounds the bytes of a piece before compression, and so the work that a failure undoes.
const MaxPieceRows = 128 << 20

// UnreadTimeout ends a scan whose command has stopped reading, since its checkpoint keeps old files on the disk.
const UnreadTimeout = 10 * time.Minute

// MaxSwitch is more than any step without records has.
const MaxSwitch = 1 << 10

// MostPieceLimit bounds the stored bytes of a piece, and those of a replay's job.
const MostPieceLimit = 16 << 20
