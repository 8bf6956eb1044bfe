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
// A file keeps its number, unless that has been shown for a file of another device, or a listing has shown its path with a reserved one.
type inodeMap struct {
	shown           inodeSet
	replacements    map[deviceInode]uint64
	nextReplacement uint64
	// reservations is keyed by path.
	reservations map[string]uint64
}

func newInodeMap() *inodeMap {
	return &inodeMap{shown: inodeSet{}, replacements: map[deviceInode]uint64{}, nextReplacement: firstReplacementInode, reservations: map[string]uint64{}}
}

// mapInode returns equal numbers only for equal values of its first three arguments. getPath returns the present path of the file.
func (m *inodeMap) mapInode(device, inode uint64, isDirectory bool, getPath func() string) uint64 {
	if isDirectory {
		// The overlay counts its directories from 1, as a tmpfs does its files.
		inode += directoryInodeOffset
	}
	key := deviceInode{device, inode}
	if m.shown.hasInode(device, inode) {
		return inode
	} else if replacement, exists := m.replacements[key]; exists {
		return replacement
	}
	if len(m.reservations) > 0 {
		if path := getPath(); m.reservations[path] != 0 {
			m.replacements[key] = m.reservations[path]
			delete(m.reservations, path)
			return m.replacements[key]
		}
	}
	if m.shown.hasInode(anyDevice, inode) {
		m.replacements[key] = m.takeReplacement()
		return m.replacements[key]
	}
	m.shown.addInode(device, inode)
	m.shown.addInode(anyDevice, inode)
	return inode
}

// reserveInode returns the number that mapInode will give the file at path, which has no inode yet.
func (m *inodeMap) reserveInode(path string) uint64 {
	if m.reservations[path] == 0 {
		m.reservations[path] = m.takeReplacement()
	}
	return m.reservations[path]
}

func (m *inodeMap) takeReplacement() uint64 {
	for m.shown.hasInode(anyDevice, m.nextReplacement) {
		m.nextReplacement++
	}
	m.shown.addInode(anyDevice, m.nextReplacement)
	return m.nextReplacement
}
