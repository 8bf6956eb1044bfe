package artifact

import "sync"

// partition holds the objects with one first digest byte. A function whose name ends in Locked needs both locks.
type partition struct {
	// fileMutex serializes the changes of files and pin records, so that the index and the directory agree.
	// Only its holder adds or removes an object, or replaces a copy.
	fileMutex sync.Mutex
	// mutex guards objects. It is taken after fileMutex and never held during I/O, so a hung disk blocks no lookup.
	mutex   sync.Mutex
	objects map[digest]*object
}

// visitObject calls visit with the object locked, if it exists.
func (s *store) visitObject(name digest, visit func(*object)) {
	p := &s.partitions[name[0]]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if o := p.objects[name]; o != nil {
		visit(o)
	}
}

// visitObjects calls visit for every object, with that object locked.
func (s *store) visitObjects(visit func(digest, *object)) {
	for index := range s.partitions {
		p := &s.partitions[index]
		p.mutex.Lock()
		for name, o := range p.objects {
			visit(name, o)
		}
		p.mutex.Unlock()
	}
}

func (p *partition) lockForChange() (unlock func()) {
	p.fileMutex.Lock()
	p.mutex.Lock()
	return func() {
		p.mutex.Unlock()
		p.fileMutex.Unlock()
	}
}

// changeObject is visitObject with both locks.
func (s *store) changeObject(name digest, change func(*object)) {
	p := &s.partitions[name[0]]
	defer p.lockForChange()()
	if o := p.objects[name]; o != nil {
		change(o)
	}
}

// changeObjects is visitObjects with both locks.
func (s *store) changeObjects(change func(digest, *object)) {
	for index := range s.partitions {
		p := &s.partitions[index]
		unlock := p.lockForChange()
		for name, o := range p.objects {
			change(name, o)
		}
		unlock()
	}
}

// runFileOperationLocked holds only fileMutex during operation, so the object's pins and replication state may change meanwhile.
func (s *store) runFileOperationLocked(name digest, operation func()) {
	p := &s.partitions[name[0]]
	p.mutex.Unlock()
	defer p.mutex.Lock()
	operation()
}
