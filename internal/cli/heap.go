package cli

// The heap floors of the processes on the path of a stop. Their live heaps are a few megabytes,
// and one stop of a large build allocates about as much, so Go's collector would otherwise run
// during most stops. A controller has none: it collects between stops, and a floor of 32 MB
// doubled its memory. See journal/controller-memory.md.
const (
	adapterHeapFloor = 32 << 20
	nodeHeapFloor    = 4 << 20
	// ninjaHeapFloor avoids garbage collections while a graph is loaded, since they would free nothing.
	ninjaHeapFloor = 128 << 20
)

// heapBallast is never touched, so it takes no physical memory. The collector counts it as live,
// and therefore allows that much more garbage between its cycles.
var heapBallast []byte

func setHeapFloor(size int) {
	if len(heapBallast) < size {
		heapBallast = make([]byte, size)
	}
}
