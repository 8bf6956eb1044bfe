// Package compilelauncher is `allstop compile`, which executes a compiler. `allstop make` sees that execution, and may serve it instead.
//
// The launcher runs during the initialization of this package. That of all others takes several times as long as the rest of a
// launcher, and Go initializes a package as soon as its imports allow. Import only the smallest standard packages here.
package compilelauncher

// FindCompilerArguments returns the command that a launcher with argv runs, or nil if argv is another command of Allstop.
func FindCompilerArguments(argv []string) []string {
	if len(argv) > 3 && argv[1] == "compile" && argv[2] == "--" {
		return argv[3:]
	}
	return nil
}
