package ninjabuild

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"allstop/internal/language/ninja"
)

// statusVariables maps the variables of Options.StatusFormat to the placeholders of NINJA_STATUS.
var statusVariables = map[string]byte{
	"started": 's', "total": 't', "running": 'r', "remaining": 'u', "finished": 'f', "rate": 'o', "current_rate": 'c', "progress": 'p',
	"predicted_progress": 'P', "elapsed": 'w', "elapsed_seconds": 'e', "eta": 'W', "eta_seconds": 'E',
}

// statusPrinter prints what Ninja prints.
type statusPrinter struct {
	options  *Options
	terminal *terminal
	// prefixFormat is the value of NINJA_STATUS.
	prefixFormat string
	startTime    time.Time
	// showsExitCodes selects the failure lines of Ninja 1.13.
	showsExitCodes bool

	totalCount, startedCount, finishedCount, runningCount int
	// totalWork and finishedWork sum the estimated durations of edges.
	totalWork, finishedWork time.Duration
	// finishTimes has the ends of the last edges, as many as run at once.
	finishTimes []time.Time
}

func newStatusPrinter(options *Options) (*statusPrinter, error) {
	p := &statusPrinter{options: options, terminal: newTerminal(options.Stdout), prefixFormat: "[%f/%t] ", startTime: time.Now()}
	if format, isSet := os.LookupEnv("NINJA_STATUS"); isSet {
		p.prefixFormat = format
	}
	p.terminal.isSmart = p.terminal.isSmart && !options.IsVerbose && !options.IsQuiet
	if _, err := p.formatStatus(""); err != nil {
		return nil, &FatalError{err}
	}
	return p, nil
}

// FatalError is a fault in the invocation itself, which Ninja reports as fatal.
type FatalError struct{ error }

func (p *statusPrinter) printNoWork() {
	if !p.options.IsQuiet {
		p.terminal.printOnNewLine("ninja: no work to do.\n")
	}
}

func (p *statusPrinter) printWarning(text string) { p.printDiagnostic("ninja: warning: " + text) }

func (p *statusPrinter) printExplanations(texts ...string) {
	for _, text := range texts {
		p.printDiagnostic("ninja explain: " + text)
	}
}

func (p *statusPrinter) printDiagnostic(line string) {
	p.terminal.printOnNewLine("")
	fmt.Fprintln(p.options.Stderr, line)
}

func (p *statusPrinter) beginPlan(logVersion int) {
	p.totalCount, p.startedCount, p.finishedCount, p.runningCount, p.totalWork, p.finishedWork = 0, 0, 0, 0, 0, 0
	p.showsExitCodes = p.options.IsDropIn || logVersion == ninja.NewestLogVersion
}

func (p *statusPrinter) endPlan() {
	p.terminal.unlockConsole()
	p.terminal.printOnNewLine("")
}

// countEdge adds an edge to the total, or removes it.
func (p *statusPrinter) countEdge(estimate time.Duration, isAdded bool) {
	if isAdded {
		p.totalCount, p.totalWork = p.totalCount+1, p.totalWork+estimate
	} else {
		p.totalCount, p.totalWork = p.totalCount-1, p.totalWork-estimate
	}
}

func (p *statusPrinter) startEdge(job *Job) {
	p.startedCount++
	if p.runningCount++; job.UsesConsole || p.terminal.isSmart {
		p.printStatus(job)
	}
	if job.UsesConsole {
		p.terminal.lockConsole()
	}
}

// withdrawEdge undoes startEdge for a job that is not on the console.
func (p *statusPrinter) withdrawEdge() {
	p.startedCount, p.runningCount = p.startedCount-1, p.runningCount-1
}

func (p *statusPrinter) finishEdge(job *Job, result *Result, estimate time.Duration) {
	p.finishedCount, p.finishedWork = p.finishedCount+1, p.finishedWork+estimate
	if p.finishTimes = append(p.finishTimes, time.Now()); len(p.finishTimes) > p.options.getLocalJobCount() {
		p.finishTimes = p.finishTimes[1:]
	}
	if job.UsesConsole {
		p.terminal.unlockConsole()
	} else {
		p.printStatus(job)
	}
	if p.runningCount--; result.ExitCode != 0 {
		label := "FAILED: "
		if p.showsExitCodes {
			label += fmt.Sprintf("[code=%d] ", result.ExitCode)
		}
		if p.terminal.supportsColor {
			label = "\x1b[31m" + label + "\x1b[0m"
		}
		p.terminal.printOnNewLine(label + strings.Join(job.Outputs, " ") + " \n" + job.Command + "\n")
	}
	if output := convertToString(result.Output); output != "" && p.terminal.supportsColor {
		p.terminal.printOnNewLine(output)
	} else if output != "" {
		p.terminal.printOnNewLine(removeEscapes(output))
	}
}

func (p *statusPrinter) printStatus(job *Job) {
	if p.options.IsQuiet {
		return
	}
	description := job.Edge.GetVariable("description")
	if description == "" || p.options.IsVerbose {
		description = job.Command
	}
	line, _ := p.formatStatus(description) // newStatusPrinter has checked the format.
	p.terminal.printStatus(line)
}

func (p *statusPrinter) formatStatus(description string) (string, error) {
	if p.options.StatusFormat != nil {
		var nameErr error
		line, err := ninja.ExpandText(*p.options.StatusFormat, func(name string) string {
			if name == "description" {
				return description
			} else if statusVariables[name] == 0 {
				nameErr = fmt.Errorf("unknown variable '%s' in --status format", name)
			}
			return p.formatPlaceholder(statusVariables[name])
		})
		return line, cmp.Or(err, nameErr)
	}
	var line strings.Builder
	literal, rest, hasPlaceholder := strings.Cut(p.prefixFormat, "%")
	for ; hasPlaceholder; literal, rest, hasPlaceholder = strings.Cut(rest[1:], "%") {
		value := p.formatPlaceholder((rest + " ")[0])
		if value == "" {
			return "", fmt.Errorf("unknown placeholder '%%%.1s' in $NINJA_STATUS", rest)
		}
		line.WriteString(literal + value)
	}
	return line.String() + literal + description, nil
}

// formatPlaceholder returns "" for an unknown letter.
func (p *statusPrinter) formatPlaceholder(letter byte) string {
	switch letter {
	case '%':
		return "%"
	case 's':
		return strconv.Itoa(p.startedCount)
	case 't':
		return strconv.Itoa(p.totalCount)
	case 'r':
		return strconv.Itoa(p.runningCount)
	case 'u':
		return strconv.Itoa(p.totalCount - p.startedCount)
	case 'f':
		return strconv.Itoa(p.finishedCount)
	case 'p':
		return fmt.Sprintf("%3d%%", 100*p.finishedCount/max(p.totalCount, 1))
	case 'P':
		return fmt.Sprintf("%3d%%", 100*p.finishedWork/max(p.totalWork, 1))
	case 'o':
		return fmt.Sprintf("%.1f", float64(p.finishedCount)/time.Since(p.startTime).Seconds())
	case 'c':
		if len(p.finishTimes) < 2 {
			return "?"
		}
		return fmt.Sprintf("%.1f", float64(len(p.finishTimes))/p.finishTimes[len(p.finishTimes)-1].Sub(p.finishTimes[0]).Seconds())
	case 'e', 'w', 'E', 'W':
		return p.formatTime(letter == 'E' || letter == 'W', letter == 'e' || letter == 'E')
	}
	return ""
}

// formatTime returns the elapsed time, or the remaining one, which it extrapolates from the estimated durations.
func (p *statusPrinter) formatTime(isRemaining, isInSeconds bool) string {
	elapsed, remaining := time.Since(p.startTime).Seconds(), -1.0
	if p.finishedWork > 0 {
		remaining = elapsed * float64(p.totalWork-p.finishedWork) / float64(p.finishedWork)
	}
	seconds := elapsed
	if isRemaining {
		seconds = remaining
	}
	switch whole := int(seconds); {
	case seconds < 0:
		return "?"
	case isInSeconds:
		return fmt.Sprintf("%.3f", seconds)
	case max(elapsed, remaining) >= 3600:
		return fmt.Sprintf("%d:%02d:%02d", whole/3600, whole/60%60, whole%60)
	default:
		return fmt.Sprintf("%02d:%02d", whole/60, whole%60)
	}
}
