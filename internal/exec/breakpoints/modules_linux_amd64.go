package breakpoints

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path"
	"syscall"

	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/kernel"
)

// mappedFile has the fields of a backtrace.Mapping that identify its file for as long as it is mapped.
type mappedFile struct{ fileID, path string }

// module is one content of an executable or a library.
type module struct {
	// key identifies the content in all commands. It is nil if the file could not be opened.
	key any
	// version is the one whose breakpoints the sites have.
	version    *version
	isLocating bool
	// sites is indexed by the offset in the file. It never loses an element, so it covers every trap that a process can have inherited.
	sites         map[uint64]*site
	maxSiteOffset uint64
	// bases has each address that the offset 0 has had in a process of the command.
	bases          map[uint64]bool
	hasLeakChecker bool
}

func newModule(key any) *module {
	return &module{key: key, sites: map[uint64]*site{}, bases: map[uint64]bool{}}
}

type site struct {
	// code begins with the original instruction.
	code        []byte
	instruction instruction
	// hook is one of hooks, or empty.
	hook string
	uses []siteUse
	// isDestination is set while a motion needs the trap.
	isDestination bool
}

// siteUse is one breakpoint at a site.
type siteUse struct {
	backtrace.Site
	breakpointID uint32
}

// moduleCache has the modules of one command.
type moduleCache struct {
	byContent map[contentKey]*module
	// byFileID has the last module of each file. It serves the children of a process whose file has been removed.
	byFileID map[string]*module
}

type contentKey struct {
	fileID     string
	size       int64
	changeTime syscall.Timespec
}

func newModuleCache() moduleCache {
	return moduleCache{byContent: map[contentKey]*module{}, byFileID: map[string]*module{}}
}

// openFile opens the file as thread tid sees it.
func (m mappedFile) openFile(tid int) (*os.File, error) {
	directory := fmt.Sprintf("/proc/%d/", tid)
	if program, _ := os.Readlink(directory + "exe"); program == m.path {
		return os.Open(directory + "exe")
	}
	root, err := kernel.OpenPath(directory + "root/.")
	if err != nil {
		return nil, err
	}
	defer root.Close()
	file, _, err := backtrace.OpenFile(root, m.path)
	return file, err
}

func (c moduleCache) findModule(tid int, mapped mappedFile) *module {
	last := cmp.Or(c.byFileID[mapped.fileID], newModule(nil))
	file, err := mapped.openFile(tid)
	if err != nil {
		return last
	}
	defer file.Close()
	var status syscall.Stat_t
	if syscall.Fstat(int(file.Fd()), &status) != nil {
		return last
	}
	key := contentKey{mapped.fileID, status.Size, status.Ctim}
	if c.byContent[key] == nil {
		c.byContent[key] = newModule(identifyContent(file, key))
	}
	c.byFileID[mapped.fileID] = c.byContent[key]
	return c.byContent[key]
}

// buildKey identifies a file that has a build id, as the locator does.
type buildKey struct {
	size          int64
	firstPageHash [sha256.Size]byte
}

// identifyContent prefers a buildKey to key, which differs in the sandbox of each command.
func identifyContent(file *os.File, key contentKey) any {
	// These are the type and the name of the note with the build id, which linkers put after the program headers.
	const noteHeader, maxIDSize = "\x03\x00\x00\x00GNU\x00", 64
	var page [4096]byte
	if _, err := file.ReadAt(page[:], 0); err != nil || !bytes.Contains(page[:len(page)-maxIDSize], []byte(noteHeader)) {
		return key
	}
	return buildKey{key.size, sha256.Sum256(page[:])}
}

// locateSites reports whether m has the sites of current. Otherwise it asks the locator for them, in the background.
func (f *Follower) locateSites(m *module, tid int, mapped mappedFile, current *version) (isCurrent bool) {
	if m.version == current || m.isLocating {
		return !m.isLocating
	}
	lists := current.findSiteLists(m.key)
	if lists != nil && !f.needsSourceCheck(current, lists) {
		m.setSites(current, lists)
		return true
	}
	file, err := mapped.openFile(tid)
	if err != nil {
		current.reportProblem(fmt.Sprint("cannot read a library of a process: ", err))
		return true
	}
	var queries []backtrace.SiteQuery
	for _, b := range current.breakpoints {
		queries = append(queries, backtrace.SiteQuery{Function: b.Function, File: b.File, FileAliases: b.FileAliases, OtherFiles: b.OtherFiles, Line: int(b.Line), Condition: b.Condition, LogMessage: b.LogMessage})
	}
	for _, hook := range hooks {
		queries = append(queries, backtrace.SiteQuery{Symbol: hook, SystemCalls: systemCallsByHook[hook]})
	}
	m.isLocating = true
	go func() {
		root := f.config.OpenRoot(tid)
		defer kernel.CloseFiles([]*os.File{file, root})
		runQueries := func() []backtrace.SiteList {
			lists, err := current.locator.LocateSites(file, mapped.path, root, queries, func(path string) *os.File { return f.config.OpenMissingFile(f.ctx, path) })
			if err != nil {
				current.reportProblem(fmt.Sprintf("cannot read %s: %v", path.Base(mapped.path), err))
				return nil
			}
			return lists
		}
		if lists == nil {
			if lists = runQueries(); lists != nil && m.key != nil {
				current.addSiteLists(m.key, lists)
			}
		}
		if f.excludeOtherSources(current, mapped.path, lists, queries) {
			lists = runQueries()
		}
		f.config.Tracer.SubmitOperation(func() { m.setSites(current, lists) })
	}()
	return false
}

// setSites takes the answers to the queries of locateSites.
func (m *module) setSites(current *version, lists []backtrace.SiteList) {
	m.version, m.isLocating = current, false
	for _, site := range m.sites {
		site.uses = nil
	}
	for index, list := range lists[:min(len(lists), len(current.breakpoints)+len(hooks))] {
		if hookIndex := index - len(current.breakpoints); hookIndex >= 0 {
			m.addHook(hooks[hookIndex], list)
		} else {
			m.addBreakpoint(current.breakpoints[index].Id, list)
		}
	}
}

func (m *module) addHook(hook string, list backtrace.SiteList) {
	for _, located := range list.Sites {
		if site, err := m.addSite(located); err == nil {
			site.hook, m.hasLeakChecker = hook, m.hasLeakChecker || hook == hookLeakCheck
		}
	}
}

func (m *module) addBreakpoint(id uint32, list backtrace.SiteList) {
	if list.Problem != "" {
		m.version.reportStatus(id, 0, list.Problem)
	}
	for _, located := range list.Sites {
		site, err := m.addSite(located)
		if err == nil && site.instruction.isSystemCall() {
			err = errors.New("a system call would hit again whenever the kernel restarts it")
		}
		if err != nil {
			m.version.reportStatus(id, 0, fmt.Sprintf("cannot stop at address %#x: %v", located.Address, err))
			continue
		}
		var line uint32
		if site.uses = append(site.uses, siteUse{located, id}); len(located.Frames) > 0 {
			line = located.Frames[0].Line
		}
		m.version.reportStatus(id, line, "")
	}
}

func (m *module) addSite(located backtrace.Site) (*site, error) {
	if m.sites[located.Offset] == nil {
		decoded, err := decodeInstruction(located.Code)
		if err != nil {
			return nil, err
		}
		m.sites[located.Offset] = &site{code: located.Code, instruction: decoded}
		m.maxSiteOffset = max(m.maxSiteOffset, located.Offset)
	}
	return m.sites[located.Offset], nil
}
