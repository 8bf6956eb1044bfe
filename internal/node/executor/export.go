package executor

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/fileview"
)

// exporter writes the files of `allstop export` for one command that is frozen or has ended.
type exporter struct {
	*Executor
	request *pb.CommandRequest
	process *command.Command
	// session is needed if request has a view.
	session *fileview.Session
}

// writeExport takes the inputs from the store, because the command may have changed its copies.
func (x exporter) writeExport(ctx context.Context, directory string) error {
	stdout, stderr := x.process.ReadOutput()
	inputs, outputs := filepath.Join(directory, "inputs"), filepath.Join(directory, "outputs")
	var roots, absentPaths, toolEnvironment []string
	err := errors.Join(os.Mkdir(inputs, 0o755), os.Mkdir(outputs, 0o755))
	if x.request.View == nil {
		err = errors.Join(err, x.writeDeclaredFiles(ctx, inputs, outputs))
	} else if err = errors.Join(err, x.session.ExportFiles(inputs, outputs), x.session.ExportDeclaredFiles(ctx, inputs)); err == nil {
		roots, toolEnvironment = x.session.GetRoots(), x.session.GetToolEnvironment()
		absentPaths, err = x.session.ExportMetadata(inputs)
	}
	return errors.Join(err,
		os.WriteFile(filepath.Join(directory, "stdout"), stdout, 0o644), os.WriteFile(filepath.Join(directory, "stderr"), stderr, 0o644),
		os.WriteFile(filepath.Join(directory, "rerun.sh"), formatRerunScript(x.request, toolEnvironment, roots, absentPaths), 0o755))
}

func (x exporter) writeDeclaredFiles(ctx context.Context, inputs, outputs string) error {
	// As for any failure, an invalid output counts as missing.
	result := &pb.CommandResult{ExitCode: 1}
	if err := x.storeOutputs(&Job{Request: x.request}, x.process, result); err != nil {
		return err
	}
	return errors.Join(x.copyInputs(ctx, x.request, inputs), x.copyInputs(ctx, &pb.CommandRequest{Inputs: result.Outputs}, outputs))
}
