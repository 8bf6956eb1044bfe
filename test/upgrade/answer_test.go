//go:build linux

package upgrade_test

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

// fetchAnswer runs a command whose stdout is empty or JSON.
func (p *pool) fetchAnswer(user string, arguments ...string) answer {
	directory := p.t.TempDir()
	expanded := slices.Clone(arguments)
	if index := slices.Index(expanded, outputPlaceholder); index >= 0 {
		expanded[index] = filepath.Join(directory, outputPlaceholder)
	}
	result := p.runAs(user, expanded...)
	fetched := answer{User: user, Arguments: arguments, ExitCode: result.ExitCode, Files: map[string]string{}}
	for decoder := json.NewDecoder(strings.NewReader(result.Stdout)); decoder.More(); {
		var document any
		require.NoError(p.t, decoder.Decode(&document), "%v: %s", arguments, result.Stdout)
		fetched.Documents = append(fetched.Documents, document)
	}
	require.NoError(p.t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		require.NoError(p.t, err)
		content, err := os.ReadFile(filepath.Join(directory, path))
		fetched.Files[fmt.Sprintf("%s executable=%t", path, info.Mode()&0o100 != 0)] = string(content)
		return err
	}))
	return fetched
}

// removeNewFields returns actual without the fields of objects that expected lacks, since a version may add fields.
func removeNewFields(expected, actual any) any {
	switch actual := actual.(type) {
	case map[string]any:
		expectedObject, _ := expected.(map[string]any)
		object := map[string]any{}
		for key, field := range actual {
			if expectedField, found := expectedObject[key]; found {
				object[key] = removeNewFields(expectedField, field)
			}
		}
		return object
	case []any:
		expectedArray, _ := expected.([]any)
		array := slices.Clone(actual)
		for index := range min(len(array), len(expectedArray)) {
			array[index] = removeNewFields(expectedArray[index], array[index])
		}
		return array
	}
	return actual
}
