package backtrace

import (
	"debug/dwarf"
	"slices"

	"golang.org/x/arch/x86/x86asm"

	"allstop/internal/base/pb"
)

// An optimizer copies a statement into the branches before it, or into the iterations of an unrolled loop. GCC marks the start of each copy.
// It gives all statements of a macro the same marks, so a mark is taken for a copy only if no pass of the line can reach it and another site.

// copySearch examines the statements of one function that is not inlined.
type copySearch struct {
	unit         *unitIndex
	entryAddress uint64
	flow         *controlFlow
	// rowsByAddress has the statements at each address, in the order of their execution.
	rowsByAddress map[uint64][]dwarf.LineEntry
}

// newCopySearch returns nil unless GCC has marked the starts of the statements of function, and nothing else.
func (u *unitIndex) newCopySearch(m *module, function *scope) *copySearch {
	if u.newDeclaration(function.entry).isFromClang() {
		return nil
	}
	search, hasMarks := &copySearch{unit: u, entryAddress: function.entryAddress, rowsByAddress: map[uint64][]dwarf.LineEntry{}}, false
	for _, row := range u.getRows() {
		if row.IsStmt && containsAddress(function.ranges, row.Address) {
			hasMarks = hasMarks || u.isMarked[row.Address]
			search.rowsByAddress[row.Address] = append(search.rowsByAddress[row.Address], row)
		}
	}
	if !hasMarks {
		return nil
	}
	if search.flow = m.readControlFlow(function.ranges); search.flow == nil {
		return nil
	}
	return search
}

// listEarlierMarks returns the addresses of the marks of the line of row that can precede it, with no other statement of its call between.
// isSeparate is false if a path to row has an unknown start, as at a landing pad or a case label. It is also false if one comes from a later
// line, since row then repeats the head of a loop, which hits only at its start.
func (s *copySearch) listEarlierMarks(row dwarf.LineEntry) (addresses []uint64, isSeparate bool) {
	call, isVisited := s.unit.findScope(row).getFunction(), map[uint64]bool{}
	ownRows := s.rowsByAddress[row.Address]
	// The mark of an inlined callee can lie outside the code of that call, so only its line tells that it is no statement of call.
	firstLine := s.unit.getFirstLine(call, row.File)
	isSeparate = firstLine > 0
	for queue := []uint64{row.Address}; len(queue) > 0; queue, ownRows = queue[1:], nil {
		address, rows, hasOtherStatement := queue[0], s.rowsByAddress[queue[0]], false
		if index := slices.Index(ownRows, row); index >= 0 {
			rows = rows[:index]
		}
		for _, earlier := range slices.Backward(rows) {
			if earlier.File == row.File && earlier.Line == row.Line {
				addresses = append(addresses, address)
			} else if hasOtherStatement = earlier.File == row.File && earlier.Line >= firstLine && s.unit.findScope(earlier).getFunction() == call; hasOtherStatement {
				isSeparate = isSeparate && earlier.Line < row.Line
				break
			}
		}
		instruction := s.flow.instructions[address]
		if instruction == nil {
			return addresses, false
		}
		// At a join, another statement at the address of row separates nothing. It can lie before the label, or repeat a mark of the jump.
		if hasOtherStatement && (ownRows == nil || len(instruction.predecessors) < 2) {
			continue
		}
		// The padding before a label has no predecessor.
		isSeparate = isSeparate && (len(instruction.predecessors) > 0 || address == s.entryAddress || s.isPadding(address))
		for _, predecessor := range instruction.predecessors {
			if !isVisited[predecessor] {
				isVisited[predecessor], queue = true, append(queue, predecessor)
			}
		}
	}
	return addresses, isSeparate
}

func (s *copySearch) isPadding(address uint64) bool {
	return s.flow.instructions[address].operation == x86asm.NOP && s.rowsByAddress[address] == nil
}

// sharesJoin reports whether several paths lead to the address of row, and another line has a mark there. The label can then
// lie between the two marks, so that only one of the paths passes row.
func (s *copySearch) sharesJoin(row dwarf.LineEntry) bool {
	return len(s.flow.instructions[row.Address].predecessors) > 1 &&
		slices.ContainsFunc(s.rowsByAddress[row.Address], func(other dwarf.LineEntry) bool { return other.File != row.File || other.Line != row.Line })
}

// mayPrecedeLabel reports whether row may be the end of the code that falls through to a join, so that the jumps to its address are no
// passes of its line. The line table has no labels, so only an instruction of that line at the address rules this out.
func (s *copySearch) mayPrecedeLabel(row dwarf.LineEntry) bool {
	if instruction := s.flow.instructions[row.Address]; !instruction.hasFallThrough || len(instruction.predecessors) < 2 {
		return false
	}
	marks, file := s.rowsByAddress[row.Address], cleanText(getSourcePath(s.unit.entry, row.File))
	position, isKnown := s.unit.instructionRows[row.Address]
	if !isKnown && len(marks) > 0 {
		position = marks[len(marks)-1]
	}
	innermost := s.unit.findScope(position)
	return innermost == nil ||
		!slices.ContainsFunc(s.unit.listFrames(innermost, position), func(frame *pb.NativeFrame) bool { return frame.File == file && int(frame.Line) == row.Line })
}

// isCopy reports whether no pass of the line of row reaches both row and one of siteRows, which have sites in the same function.
func (s *copySearch) isCopy(row dwarf.LineEntry, siteRows []dwarf.LineEntry) bool {
	// A loop within the line can lead from the mark to itself.
	addresses, isSeparate := s.listEarlierMarks(row)
	if !isSeparate || s.sharesJoin(row) || slices.ContainsFunc(addresses, func(address uint64) bool { return address != row.Address }) {
		return false
	}
	return !slices.ContainsFunc(siteRows, func(other dwarf.LineEntry) bool {
		// The mark of a condition's empty branch can be at the join, which the other branch reaches through later lines.
		addresses, isSeparate := s.listEarlierMarks(other)
		return !isSeparate || slices.Contains(addresses, row.Address) || s.mayPrecedeLabel(other)
	})
}

// addCopies adds the copies among rows of the statements at firstRows, which have sites. All rows are of one line.
func (s *siteSearch) addCopies(unit *unitIndex, firstRows map[*scope]dwarf.LineEntry, rows []dwarf.LineEntry) {
	searches := map[*scope]*copySearch{}
	for _, row := range rows {
		innermost := unit.findScope(row)
		if first, hasSite := firstRows[innermost]; innermost == nil || !hasSite || !row.IsStmt || row.Column != first.Column || row.Address == first.Address {
			continue
		}
		function := innermost.getOutermost()
		if _, isKnown := searches[function]; !isKnown {
			searches[function] = unit.newCopySearch(s.module, function)
		}
		var siteRows []dwarf.LineEntry
		for other, first := range firstRows {
			if other.getFunction() == innermost.getFunction() {
				siteRows = append(siteRows, first)
			}
		}
		if search := searches[function]; search != nil && search.isCopy(row, siteRows) {
			s.addSite(row.Address, unit, innermost, row)
		}
	}
}
