package consensus

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"os"

	"go.etcd.io/bbolt"
)

// bbolt commits a transaction by overwriting the older of two meta pages, and silently uses the other one if a
// checksum is wrong. That is correct after a torn write, but after damage it would undo a confirmed transaction.

// mirrorMetaPage commits an empty transaction, after which both meta pages describe the same content.
func mirrorMetaPage(database *bbolt.DB) error {
	return database.Update(func(*bbolt.Tx) error { return nil })
}

// checkMetaPages returns errDamaged unless both meta pages of database have a correct checksum.
func checkMetaPages(database *bbolt.DB) error {
	const pageHeaderSize, checksumOffset = 16, 56
	file, err := os.Open(database.Path())
	if err != nil {
		return err
	}
	defer file.Close()
	for pageIndex := range 2 {
		var meta [checksumOffset + 8]byte
		if _, err := file.ReadAt(meta[:], int64(pageIndex*database.Info().PageSize+pageHeaderSize)); err != nil {
			return err
		}
		hash := fnv.New64a()
		hash.Write(meta[:checksumOffset])
		if hash.Sum64() != binary.NativeEndian.Uint64(meta[checksumOffset:]) {
			return fmt.Errorf("%w: meta page %d has a wrong checksum", errDamaged, pageIndex)
		}
	}
	return nil
}
