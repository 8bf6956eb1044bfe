package dap

import (
	"errors"
	"fmt"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// resolution is a verified breakpoint.
type resolution struct {
	// breakpoints have the lines of the submitted text, and clientLine is that of the client's file.
	breakpoints []*pb.Breakpoint
	clientLine  uint32
	message     string
}

// breakpointResolver returns the reason if a breakpoint can never be hit.
type breakpointResolver func(requested *pb.Breakpoint) (resolution, error)

// newResolver compares the group's file with the submitted text as it is now, and warns in the console if
// it has been edited and hasBreakpoints is set.
func (a *adapter) newResolver(group breakpointGroup, hasBreakpoints bool) breakpointResolver {
	var module *pb.Module
	var localPath string
	var err error
	switch {
	case a.session == nil:
		err = errors.New("pending until the build is launched or attached")
	case a.breakpoints.isDisabled:
		err = errNoDebug
	case group == breakpointGroup{}:
		return func(requested *pb.Breakpoint) (resolution, error) { return a.resolveInModules(requested, &pb.Module{}) }
	case a.findNativeSource(group) != nil:
		return func(requested *pb.Breakpoint) (resolution, error) {
			return a.resolveInNativeSource(requested, a.findNativeSource(group))
		}
	default:
		module, localPath, err = a.sources.findModule(group.path, group.reference)
	}
	if err != nil {
		return func(*pb.Breakpoint) (resolution, error) { return resolution{}, err }
	}
	aliases := a.sources.checkout.ListAliases(module)
	lines, isEdited := debugger.CompareFile(localPath, module)
	if !isEdited {
		return func(requested *pb.Breakpoint) (resolution, error) { return a.resolveInModules(requested, aliases...) }
	}
	if hasBreakpoints && !a.hasEnded {
		a.writeConsole(localPath + " differs from the submitted file, which is what runs. Breakpoints work on its unchanged lines.")
	}
	return func(requested *pb.Breakpoint) (resolution, error) {
		submitted := requested.CloneVT()
		if submitted.Line = lines.GetSubmittedLine(requested.Line); submitted.Line == 0 {
			return resolution{}, errors.New("this file differs from the submitted one, which does not have this line")
		}
		result, err := a.resolveInModules(submitted, aliases...)
		if err != nil {
			return resolution{}, fmt.Errorf("this file differs from the submitted one, in which %w", err)
		}
		submittedLine := result.clientLine
		if result.clientLine = lines.GetLocalLine(submittedLine); result.clientLine == 0 {
			return resolution{}, errors.New("this file differs from the submitted one in the statement of this line")
		}
		result.message = fmt.Sprintf("this file differs from the submitted one, in which this is line %d", submittedLine)
		return result, nil
	}
}

func (a *adapter) resolveInModules(requested *pb.Breakpoint, modules ...*pb.Module) (result resolution, err error) {
	for _, module := range modules {
		located := requested.CloneVT()
		located.File = module.Path
		if located, err = a.session.ResolveBreakpoint(located); err != nil {
			return resolution{}, err
		}
		result.breakpoints, result.clientLine = append(result.breakpoints, located), located.Line
	}
	return result, nil
}
