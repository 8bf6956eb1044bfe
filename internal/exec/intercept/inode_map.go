//go:build linux && (amd64 || arm64)

package intercept

const (
	// firstReplacementInode and directoryInodeOffset are above the numbers of most file systems, and leave room in 31 bits.
	firstReplacementInode = 0x60000000
	directoryInodeOffset  = 0x70000000
	// anyDevice is no device of a file. Its numbers in an inodeSet are the union of those of all devices.
	anyDevice = 0
)

type deviceInode struct{ device, inode uint64 }

// inodeSet is a sparse bitmap, since a tmpfs gives each of a command's temporary files the next number.
type inodeSet map[deviceInode]uint64

func (s inodeSet) hasInode(device, inode uint64) bool {
	return s[deviceInode{device, inode / 64}]&(1<<(inode%64)) != 0
}

func (s inodeSet) addInode(device, inode uint64) {
	s[deviceInode{device, inode / 64}] |= 1 << (inode % 64)
}

// inodeMap gives the files of an overlay without xino distinct inode numbers, so that they can have one device number. Such an overlay has
// one device for its directories, and one for the other files of each layer. It is not safe for concurrent use.
//
// A file keeps its number, which getdents shows too, unless that has been shown for a file of another device.
type inodeMap struct {
	shown           inodeSet
	replacements    map[deviceInode]uint64
	nextReplacement uint64
}

func newInodeMap() *inodeMap {
	return &inodeMap{shown: inodeSet{}, replacements: map[deviceInode]uint64{}, nextReplacement: firstReplacementInode}
}

// mapInode returns equal numbers only for equal arguments.
func (m *inodeMap) mapInode(device, inode uint64, isDirectory bool) uint64 {
	if isDirectory {
		// The overlay counts its directories from 1, as a tmpfs does its files.
		inode += directoryInodeOffset
	}
	if m.shown.hasInode(device, inode) || !m.shown.hasInode(anyDevice, inode) {
		m.shown.addInode(device, inode)
		m.shown.addInode(anyDevice, inode)
		return inode
	}
	key := deviceInode{device, inode}
	if m.replacements[key] == 0 {
		for m.shown.hasInode(anyDevice, m.nextReplacement) {
			m.nextReplacement++
		}
		m.shown.addInode(anyDevice, m.nextReplacement)
		m.replacements[key] = m.nextReplacement
	}
	return m.replacements[key]
}
