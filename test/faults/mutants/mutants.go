package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"allstop/test/faults/defects"
)

// runGo runs the go command in directory and returns its standard output.
func runGo(ctx context.Context, directory string, arguments ...string) (string, error) {
	var stderr strings.Builder
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Dir, command.Stderr = directory, &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w: %s", strings.Join(arguments, " "), err, &stderr)
	}
	return strings.TrimSpace(string(output)), nil
}

func findModuleRoot(ctx context.Context) (string, error) {
	return runGo(ctx, "", "list", "-m", "-f", "{{.Dir}}")
}

// writeOverlay writes the edited file and an overlay for go build into directory, and returns the overlay's path.
func writeOverlay(m defects.Defect, moduleRoot, directory string) (string, error) {
	sourcePath := filepath.Join(moduleRoot, m.Path)
	source, err := os.ReadFile(sourcePath)
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), m.Original); count != 1 {
		return "", fmt.Errorf("%s contains %q %d times, expected once", m.Path, m.Original, count)
	}
	editedPath, overlayPath := filepath.Join(directory, filepath.Base(m.Path)), filepath.Join(directory, "overlay.json")
	if err := os.WriteFile(editedPath, []byte(strings.Replace(string(source), m.Original, m.Replacement, 1)), 0o644); err != nil {
		return "", err
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {sourcePath: editedPath}})
	if err != nil {
		return "", err
	}
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o644)
}
