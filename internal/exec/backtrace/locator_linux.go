package backtrace

import (
	"bytes"
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"fmt"
	"math"
	"os"
	"path"
	"regexp"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"allstop/internal/exec/condition"
)

// fragmentPattern matches the symbols of code that GCC has split off a function, and that only the function itself enters.
var fragmentPattern = regexp.MustCompile(`\.(part|cold)\b`)

// Locator finds the sites of breakpoints, once for each query and each content of a module. It keeps the results, and briefly the modules
// for which it has had new queries twice. Like an Unwinder, it belongs in a process without privileges.
type Locator struct {
	openMissingFile func(path string) *os.File
	// results is indexed by content, and then by the formatted query.
	results   map[string]map[string]SiteList
	retention moduleRetention
}

// NewLocator takes the argument of NewUnwinder.
func NewLocator(openMissingFile func(path string) *os.File) *Locator {
	return &Locator{openMissingFile: openMissingFile, results: map[string]map[string]SiteList{}, retention: moduleRetention{modules: map[string]*retainedModule{}}}
}

// LocateSites returns one list for each of queries. A process with the root directory root has file at filePath. root may be nil.
func (l *Locator) LocateSites(file *os.File, filePath string, root *os.File, queries []SiteQuery) []SiteList {
	l.retention.mutex.Lock()
	defer l.retention.mutex.Unlock()
	lists := make([]SiteList, len(queries))
	mapped, err := mapFile(file)
	if err != nil {
		return lists
	}
	files, isRetained := &debugFiles{root: root, openMissingFile: l.openMissingFile, mappedFiles: []*mappedFile{mapped}}, false
	defer func() {
		if !isRetained {
			files.unmapFiles()
		}
	}()
	if mapped.Machine != host.machine || mapped.Class != elf.ELFCLASS64 {
		return slices.Repeat([]SiteList{{Problem: path.Base(filePath) + " is not a 64-bit program"}}, len(queries))
	}
	contentID := mapped.readBuildID()
	if contentID == nil {
		contentID = byteOrder.AppendUint64(nil, xxhash.Sum64(mapped.content))
	}
	contentKey := fmt.Sprintf("%d %x", len(mapped.content), contentID)
	results, hasEarlierQueries := l.results[contentKey]
	if !hasEarlierQueries {
		results = map[string]SiteList{}
		l.results[contentKey] = results
	}
	loadModule := sync.OnceValue(func() *loadedModule {
		if loaded := l.retention.findModule(contentKey); loaded != nil {
			loaded.files.root = root
			return loaded
		}
		loaded := &loadedModule{newModule(mapped, files.findDebugFile(mapped, filePath), files), files, map[*dwarf.Entry]*unitIndex{}, map[string]*siteSearch{}}
		isRetained = hasEarlierQueries && l.retention.addModule(contentKey, loaded, file)
		return loaded
	})
	for index, query := range queries {
		// A location without sites has none for any condition or message.
		key, locationKey := fmt.Sprintf("%#v", query), fmt.Sprintf("%#v", query.removeExpressions())
		if _, isKnown := results[locationKey]; isKnown && len(results[locationKey].Sites) == 0 {
			key = locationKey
		} else if _, isKnown := results[key]; !isKnown {
			list, isValid := loadModule().findSites(query, locationKey, path.Base(filePath))
			if len(list.Sites) == 0 && isValid {
				key = locationKey
			}
			results[key] = list
		}
		lists[index] = results[key]
	}
	return lists
}

// siteSearch finds the sites of one location in one module.
type siteSearch struct {
	SiteList
	module     *module
	moduleName string
	query      SiteQuery
	// matchedUnits is that of the loadedModule.
	matchedUnits map[*dwarf.Entry]*unitIndex
	// scopes has the variables of each of Sites, by its address. An element is nil for code without debug information.
	scopes map[uint64]*variableScope
}

// findSites searches only once for each locationKey. isValid is false if the module is damaged.
func (m *loadedModule) findSites(query SiteQuery, locationKey, moduleName string) (list SiteList, isValid bool) {
	// The parsers panic on some malformed files, and a command can truncate a file that is mapped.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			list = SiteList{Problem: fmt.Sprintf("%s has invalid debug information: %v", moduleName, cause)}
		}
	}()
	if m.searches[locationKey] == nil {
		search := &siteSearch{module: m.module, query: query, moduleName: moduleName, matchedUnits: m.matchedUnits, scopes: map[uint64]*variableScope{}}
		search.addSites()
		m.searches[locationKey] = search
	}
	search := m.searches[locationKey]
	list = search.SiteList
	list.Sites = slices.Clone(list.Sites)
	for index := range list.Sites {
		list.Sites[index].compileExpressions(query, search.scopes[list.Sites[index].Address], moduleName)
	}
	return list, true
}

// compileExpressions takes a nil scope for code without debug information.
func (site *Site) compileExpressions(query SiteQuery, scope *variableScope, moduleName string) {
	if query.Condition != "" {
		err := fmt.Errorf("%s has no debug information for the variables here", moduleName)
		if scope != nil {
			site.Condition, err = condition.CompileText(query.Condition, scope)
		}
		if err != nil {
			site.Condition, site.ConditionError = nil, cleanText(err.Error())
		}
	}
	if query.LogMessage != "" && scope != nil {
		site.Message = condition.CompileMessage(query.LogMessage, scope)
	} else if query.LogMessage != "" {
		site.Message = condition.CompileMessage(query.LogMessage, nil)
	}
}

func (s *siteSearch) addSites() {
	switch {
	case len(s.query.SystemCalls) > 0:
		s.addSystemCalls()
	case s.query.Symbol != "":
		s.addSymbols(func(name []byte) bool { return string(name) == s.query.Symbol })
	case s.query.Function != "":
		s.addFunctions()
	default:
		s.addLines()
	}
}

// addSite ignores a second site at address. unit and scope are nil for code without debug information.
func (s *siteSearch) addSite(address uint64, unit *unitIndex, scope *scope, row dwarf.LineEntry) {
	var variables *variableScope
	if scope != nil {
		variables = &variableScope{s.module, unit, scope, address, row}
		address = variables.findOwnCode()
		variables.address = address
	}
	offset, isLoaded := s.module.findCodeOffset(address)
	if !isLoaded || slices.ContainsFunc(s.Sites, func(site Site) bool { return site.Address == address }) {
		return
	}
	site := Site{Address: address, Offset: offset}
	site.Code = bytes.Clone(s.module.content[site.Offset:min(site.Offset+MaxInstructionSize, uint64(len(s.module.content)))])
	if scope != nil && row.Line > 0 {
		site.Frames = unit.listFrames(scope, row)
	}
	s.Sites, s.scopes[address] = append(s.Sites, site), variables
}

// findCodeOffset returns the position in the file of the instruction at address.
func (m *module) findCodeOffset(address uint64) (offset uint64, isLoaded bool) {
	for _, program := range m.Progs {
		if program.Type == elf.PT_LOAD && program.Flags&elf.PF_X != 0 && address-program.Vaddr < program.Filesz {
			return address - program.Vaddr + program.Off, true
		}
	}
	return 0, false
}

// addSymbols adds the first instruction of each selected function that has no site yet.
func (s *siteSearch) addSymbols(isSelected func(name []byte) bool) {
	table := s.module.getSymbols()
	selected := slices.DeleteFunc(slices.Clone(table.functions), func(symbol elf.Sym64) bool { return !isSelected(table.getName(symbol)) })
	slices.SortFunc(selected, compareAddresses)
	for _, symbol := range selected {
		if !slices.ContainsFunc(s.Sites, func(site Site) bool { return site.Address-symbol.Value < symbol.Size }) {
			s.addSite(symbol.Value, nil, nil, dwarf.LineEntry{})
		}
	}
}

func (s *siteSearch) addFunctions() {
	identifier, table := []byte(GetPlainName(s.query.Function)), s.module.getSymbols()
	isFragment := map[uint64]bool{}
	for _, symbol := range table.functions {
		if name := table.getName(symbol); bytes.Contains(name, identifier) && fragmentPattern.Match(name) {
			isFragment[symbol.Value] = true
		}
	}
	info := cmp.Or(s.module.getDebugInfo(), &debugInfo{})
	hasIdentifier := sync.OnceValue(func() bool {
		return bytes.Contains(info.file.readSection(".debug_str"), identifier) || bytes.Contains(info.file.readSection(".debug_info"), identifier)
	})
	for _, compiled := range info.units {
		if !isEmptySkeleton(compiled.entry) && !hasIdentifier() {
			continue
		}
		unit := newUnitIndex(info, compiled)
		for _, function := range unit.listFunctions(s.query) {
			if function.isInlined() || !isFragment[function.entryAddress] {
				address, row := unit.findBodyStart(function)
				s.addSite(address, unit, function, row)
			}
		}
	}
	s.addSymbols(func(name []byte) bool {
		return bytes.Contains(name, identifier) && !fragmentPattern.Match(name) && s.query.matchesFunction(demangleName(string(name)))
	})
	s.addThunks(identifier)
	for _, resolver := range table.resolvers {
		if name := table.getName(resolver); bytes.Contains(name, identifier) && s.query.matchesFunction(demangleName(string(name))) {
			s.addImplementations(resolver)
		}
	}
}

// addLines adds the first statement of the line in each scope that has one, and its copies. A line without code stands for the next one in its function.
func (s *siteSearch) addLines() {
	info := cmp.Or(s.module.getDebugInfo(), &debugInfo{})
	bestLine := math.MaxInt
	for _, compiled := range info.units {
		unit := s.matchedUnits[compiled.entry]
		if unit == nil {
			unit = newUnitIndex(info, compiled)
		}
		rows := unit.listFileRows(s.query)
		if len(rows) > 0 {
			s.matchedUnits[compiled.entry] = unit
		}
		for _, row := range slices.CompactFunc(slices.Clone(rows), func(a, b dwarf.LineEntry) bool { return a.File == b.File }) {
			if name := getSourcePath(unit.entry, row.File); !slices.Contains(s.Files, name) {
				s.Files = append(s.Files, name)
			}
		}
		rows = slices.DeleteFunc(rows, func(row dwarf.LineEntry) bool { return row.Line < s.query.Line || row.Line > bestLine })
		slices.SortStableFunc(rows, func(a, b dwarf.LineEntry) int { return a.Line - b.Line })
		if end := slices.IndexFunc(rows, func(row dwarf.LineEntry) bool { return row.Line != rows[0].Line }); end >= 0 {
			rows = rows[:end]
		}
		firstRows, laterRows := map[*scope]dwarf.LineEntry{}, []dwarf.LineEntry(nil)
		for _, row := range rows {
			scope := unit.findScope(row)
			function := scope.getFunction()
			if _, hasSite := firstRows[scope]; hasSite {
				laterRows = append(laterRows, row)
				continue
			}
			if row.Line != s.query.Line && (function == nil || unit.getFirstLine(function, row.File) > s.query.Line) || unit.continuesLine(row) {
				continue
			}
			if firstRows[scope] = row; row.Line < bestLine {
				bestLine, s.Sites = row.Line, nil
			}
			address := row.Address
			if function != nil && !function.isInlined() && function.entryAddress == address {
				// Arguments have no valid location within the prologue.
				if bodyAddress, bodyRow := unit.findBodyStart(function); bodyAddress != address {
					address, row = bodyAddress, bodyRow
				}
			}
			s.addSite(address, unit, scope, row)
		}
		s.addCopies(unit, firstRows, laterRows)
	}
	if len(s.Files) > 0 && len(s.Sites) == 0 {
		s.Problem = fmt.Sprintf("%s has code from %s, but none at line %d", s.moduleName, path.Base(s.query.File), s.query.Line)
	}
}
