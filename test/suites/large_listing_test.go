//go:build linux

package suites_test

import "testing"

// The buffer exceeds that of the agent, so entries remain after its answer.
const largeListingProgram = `#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
static _Alignas(8) char buffer[256 << 10];
int main(void) {
	int directory = open("many", O_RDONLY), entry_count = 0;
	for (long size; (size = getdents64(directory, buffer, sizeof buffer)) > 0;)
		for (char *entry = buffer; entry != buffer + size; entry += ((struct dirent64 *)entry)->d_reclen) entry_count++;
	return entry_count != 702;
}
`

func TestListingWithALargeBufferEndsOnANode(t *testing.T) {
	const setupScript = "mkdir many; (cd many; seq -f %0100g 700 | xargs touch); cc -xc -o list - <<'END'\n" + largeListingProgram + "END\n"
	newComparison(t).requirePassesOnNodes(setupScript, map[string]string{"large": "./list"})
}
