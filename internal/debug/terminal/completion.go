package terminal

import (
	"context"
	"slices"
	"strings"
	"time"
	"unicode"

	"allstop/internal/base/safetext"
)

// completionTimeout keeps the prompt responsive when a node is slow.
const completionTimeout = time.Second

// completeLine returns the sorted candidates that can replace line[start:].
func (s *shell) completeLine(ctx context.Context, line string) (start int, candidates []string) {
	s.promptMutex.Lock()
	defer s.promptMutex.Unlock()
	start = strings.LastIndexAny(line, " \t") + 1
	word, arguments := cutWord(line)
	command, _ := findCommand(listCommands(), word)
	switch {
	case strings.TrimSpace(line[:start]) == "" || command.name == "help":
		candidates = listNames(listCommands())
	case command.name == "info":
		candidates = listNames(listInfoTopics())
	case command.name == "print" || command.name == "display":
		start = len(strings.TrimRightFunc(line, func(r rune) bool { return r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r) }))
		candidates = s.listExpressionCompletions(ctx, arguments)
	case strings.Contains(command.arguments, "LOCATION"):
		candidates = s.listLocations()
	case strings.Contains(command.arguments, "FILTER"):
		candidates = []string{"activity=", "file=", "function=", "hit", "id=", "label=", "name=", "node=", "state="}
	}
	candidates = slices.DeleteFunc(candidates, func(candidate string) bool { return !strings.HasPrefix(candidate, line[start:]) })
	slices.Sort(candidates)
	return start, slices.Compact(candidates)
}

func (s *shell) listExpressionCompletions(ctx context.Context, expression string) []string {
	if s.stop == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	names, _ := s.stop.ListCompletions(ctx, s.thread, uint32(max(s.frameIndex, 0)), expression)
	return names
}

func (s *shell) listLocations() []string {
	var locations []string
	for _, module := range s.session.GetProgram().Modules {
		// The editor would write a control character in a file name to the terminal as it is.
		if safetext.EscapeLine(module.Path) == module.Path {
			locations = append(locations, module.Path+":")
		}
	}
	for _, function := range s.session.GetProgram().Functions {
		if !strings.HasPrefix(function.Name, "<") && function.Name != "lambda" {
			locations = append(locations, function.Name)
		}
	}
	return locations
}
