package workload

import (
	_ "embed" // for StepScript
	"fmt"
	"strings"
)

// StepScript is the program of each step of a Ninja build. It is installed as LocalProgram and as RemoteProgram.
//
//go:embed step.sh
var StepScript string

// The names of a Ninja build's files.
const (
	LocalProgram  = "local-step"
	RemoteProgram = "remote-step"
	// SeedFile is the empty input of each chain.
	SeedFile = "seed"
)

// StepRuleLine is the line of the manifest whose breakpoint stops before each step.
const StepRuleLine = 1

// ClientNode is the node that a snapshot shows for a command on the user's machine.
const ClientNode = "(client)"

// IsNinja reports whether the build is a Ninja manifest of ChainCount chains with StepCount steps each, and not Source.
func (p Params) IsNinja() bool { return p.ChainCount > 0 }

// NinjaStep is an edge of a chain. Name is that of its output and of its thread.
type NinjaStep struct {
	Name    string
	IsLocal bool
}

// ListChainSteps returns the steps of a chain in order. Every third is local, at another position in each chain.
func (p Params) ListChainSteps(chain int) []NinjaStep {
	steps := make([]NinjaStep, p.StepCount)
	for index := range steps {
		steps[index] = NinjaStep{Name: fmt.Sprintf("ticker-%d-%d", chain, index), IsLocal: (chain+index)%3 == 0}
	}
	return steps
}

// FormatChainResult returns the name of the output in which the C preprocessor repeats the last step of chain.
func FormatChainResult(chain int) string { return fmt.Sprint("result-", chain) }

// FormatManifest returns the build.ninja, for a build directory beside the programs and the seed.
func (p Params) FormatManifest() string {
	var manifest strings.Builder
	manifest.WriteString("rule step\n  command = ../$program $in $out\nrule preprocess\n  command = cc -E -P -x c $in -o $out\n")
	for chain := range p.ChainCount {
		input := "../" + SeedFile
		for _, step := range p.ListChainSteps(chain) {
			program := RemoteProgram
			if step.IsLocal {
				program = LocalProgram
			}
			fmt.Fprintf(&manifest, "build %s: step %s\n  program = %s\n", step.Name, input, program)
			input = step.Name
		}
		fmt.Fprintf(&manifest, "build %s: preprocess %s\n", FormatChainResult(chain), input)
	}
	return manifest.String()
}
