//go:build !unix

package artifact

import "io/fs"

func getGroupID(fs.FileInfo) uint32 { return 0 }
