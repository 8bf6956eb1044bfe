package cli

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion overrides the module version: -ldflags "-X allstop/internal/cli.releaseVersion=v1.2.3".
var releaseVersion string

type versionInfo struct {
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func getVersion() versionInfo {
	version := releaseVersion
	if build, found := debug.ReadBuildInfo(); found && version == "" {
		version = build.Main.Version
	}
	return versionInfo{Version: cmp.Or(version, "(devel)"), GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
}

func (app *application) newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: app.wrapRun(func(context.Context, []string) error {
			version := getVersion()
			if app.json {
				return writeJSON(app.Stdout, version)
			}
			return writeText(app.Stdout, fmt.Sprintf("allstop %s %s %s", version.Version, version.GoVersion, version.Platform))
		}),
	}
	app.addJSONFlag(command)
	return command
}
