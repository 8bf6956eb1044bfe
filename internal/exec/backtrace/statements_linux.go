package backtrace

import (
	"debug/dwarf"
	"slices"
)

// selectStatements returns the rows of one sequence of the line table that begin a statement. isEntry has the first address of each function.
// In some optimized instances of templates, GCC marks no statement after the entry. Every row of that function then counts.
func selectStatements(sequence []dwarf.LineEntry, isEntry map[uint64]bool) (rows []dwarf.LineEntry) {
	for len(sequence) > 0 {
		end := slices.IndexFunc(sequence, func(row dwarf.LineEntry) bool { return row.Address != sequence[0].Address && isEntry[row.Address] })
		if end < 0 {
			end = len(sequence)
		}
		hasMarks := slices.ContainsFunc(sequence[1:end], func(row dwarf.LineEntry) bool { return row.IsStmt })
		for _, row := range sequence[:end] {
			if row.Line != 0 && (row.IsStmt || !hasMarks) {
				rows = append(rows, row)
			}
		}
		sequence = sequence[end:]
	}
	return rows
}

// continuesLine reports whether row is a further block of the statement directly before it, as the handler of a catch clause
// is of its landing pad. As in GDB, it then needs no site of its own.
func (u *unitIndex) continuesLine(row dwarf.LineEntry) bool {
	rows := u.getRows()
	index := slices.Index(rows, row)
	if index < 1 || row.Discriminator == 0 {
		return false
	}
	previous := rows[index-1]
	return previous.File == row.File && previous.Line == row.Line && previous.Address < row.Address && !u.getEntries().hasLocationLists &&
		u.findScope(previous).getFunction() == u.findScope(row).getFunction()
}
