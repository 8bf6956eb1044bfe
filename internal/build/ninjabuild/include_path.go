package ninjabuild

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"allstop/internal/build/commandclassifier"
)

// includeGroup is a part of the include path. The values are in the order of the search.
type includeGroup int

const (
	groupQuoted includeGroup = iota
	groupUser
	groupSystem
	groupDefault
	groupAfter
	includeGroupCount
)

// includeFlags are those of GCC and Clang that affect the include path. Each precedes those that are a prefix of it.
var includeFlags = []string{
	"-I", "-iquote", "-isystem-after", "-isystem", "-cxx-isystem", "-stdlib++-isystem", "-idirafter", "-iprefix", "-iwithprefixbefore", "-iwithprefix",
	"-iwithsysroot", "-isysroot", "--sysroot", "--include-directory-after", "--include-directory",
}

// systemPathVariables extend groupSystem, each for one language.
var systemPathVariables = []string{"C_INCLUDE_PATH", "CPLUS_INCLUDE_PATH", "OBJC_INCLUDE_PATH", "OBJCPLUS_INCLUDE_PATH"}

// includePathParser finds the include path of a command. A word that it splits wrongly names no directory of a header, and so has no effect.
// The zero value uses only the text of the command.
type includePathParser struct {
	// files, unless nil, provides response files and the targets of links.
	files       *directory
	environment []string

	// arguments are those of the command, with the content of responseFiles in place of their names.
	arguments, responseFiles []string
	groups                   [includeGroupCount][]string
	sysroot, prefix          string
}

// listDirectories returns the clean include path of command, in the order of the search. It may be called once.
func (p *includePathParser) listDirectories(command string) (directories []string) {
	p.addArguments(os.Expand(command, p.getVariable))
	for index, argument := range p.arguments {
		if position := slices.IndexFunc(includeFlags, func(flag string) bool { return strings.HasPrefix(argument, flag) }); position >= 0 {
			flag := includeFlags[position]
			value := argument[len(flag):]
			if value == "" && index+1 < len(p.arguments) {
				value = p.arguments[index+1]
			} else if strings.HasPrefix(flag, "--") {
				value = strings.TrimPrefix(value, "=")
			}
			p.applyFlag(flag, value)
		}
	}
	p.addVariable(groupUser, "CPATH")
	for _, name := range systemPathVariables {
		p.addVariable(groupSystem, name)
	}
	// The last default directory can hide only the headers of groupAfter. getSystemIncludeName knows it without a sysroot.
	if p.addDirectory(groupDefault, "=/usr/local/include"); p.sysroot != "" || len(p.groups[groupAfter]) > 0 {
		p.addDirectory(groupDefault, "=/usr/include")
	}
	// A directory of two groups keeps both positions, because the compiler may ignore the first.
	for group, names := range p.groups {
		for _, name := range names {
			if rest, isInSysroot := strings.CutPrefix(name, "="); isInSysroot {
				name = p.sysroot + rest
			}
			directories = append(directories, path.Clean(name))
			if includeGroup(group) < groupSystem || p.files == nil {
				continue
			}
			// GCC may write the real path of a system header to the depfile.
			if realPath, err := filepath.EvalSymlinks(p.files.resolvePath(name)); err == nil && realPath != path.Clean(name) {
				directories = append(directories, realPath)
			}
		}
	}
	return directories
}

// getVariable returns the value that the shell of a command has for name.
func (p *includePathParser) getVariable(name string) string {
	if name == "PWD" && p.files != nil {
		return p.files.path
	}
	return strings.Join(listValues(p.environment, name), " ")
}

// addArguments splits text, which is a command or a response file.
func (p *includePathParser) addArguments(text string) {
	for _, word := range commandclassifier.SplitResponseFile(text) {
		switch {
		case word == "-Xclang" || word == "-Xpreprocessor":
		case strings.HasPrefix(word, "-Wp,"):
			p.arguments = append(p.arguments, strings.Split(word, ",")[1:]...)
		case strings.HasPrefix(word, "@") && p.files != nil && !slices.Contains(p.responseFiles, word):
			content, _ := p.files.readText(word[1:], nil) // A compiler also reads no arguments from an unreadable file.
			p.responseFiles = append(p.responseFiles, word)
			p.addArguments(content)
		case len(p.arguments) > 0 && p.arguments[len(p.arguments)-1] == "-c" && word != text:
			// It may be the script of a nested shell.
			p.addArguments(word)
		default:
			p.arguments = append(p.arguments, word)
		}
	}
}

func (p *includePathParser) applyFlag(flag, value string) {
	switch flag {
	case "-isysroot", "--sysroot":
		p.sysroot = value
	case "-iprefix":
		p.prefix = value
	case "-iquote":
		p.addDirectory(groupQuoted, value)
	case "-I", "--include-directory":
		p.addDirectory(groupUser, value)
	case "-iwithprefixbefore":
		p.addDirectory(groupUser, p.prefix+value)
	case "-iwithprefix":
		p.addDirectory(groupSystem, p.prefix+value)
	case "-iwithsysroot":
		p.addDirectory(groupSystem, "="+value)
	case "-idirafter", "-isystem-after", "--include-directory-after":
		p.addDirectory(groupAfter, value)
	default:
		p.addDirectory(groupSystem, value)
	}
}

func (p *includePathParser) addDirectory(group includeGroup, name string) {
	if !slices.Contains(p.groups[group], name) {
		p.groups[group] = append(p.groups[group], name)
	}
}

// addVariable adds the directories that the command or the environment assigns to the variable name.
func (p *includePathParser) addVariable(group includeGroup, name string) {
	for _, value := range append(listValues(p.arguments, name), listValues(p.environment, name)...) {
		for _, directory := range filepath.SplitList(strings.TrimSuffix(value, ";")) {
			p.addDirectory(group, directory)
		}
	}
}

// listValues returns the value of each of words that is an assignment to name.
func listValues(words []string, name string) (values []string) {
	prefix := name + "="
	for _, word := range words {
		if value, isAssignment := strings.CutPrefix(word, prefix); isAssignment {
			values = append(values, value)
		}
	}
	return values
}

// listIncludeDirectories returns the include path that the text of command gives.
func listIncludeDirectories(command string) []string {
	return new(includePathParser).listDirectories(command)
}

// encodeIncludePath returns pb.NinjaRun.IncludePath for a run of command that has searched directories.
func encodeIncludePath(command string, directories []string) []byte {
	if len(directories) == 0 || slices.Equal(directories, listIncludeDirectories(command)) {
		return nil
	}
	return []byte(strings.Join(directories, "\x00"))
}

// decodeIncludePath is the inverse of encodeIncludePath.
func decodeIncludePath(command string, encoded []byte) []string {
	if len(encoded) == 0 {
		return listIncludeDirectories(command)
	}
	return strings.Split(string(encoded), "\x00")
}
