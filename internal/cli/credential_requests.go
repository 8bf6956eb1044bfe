package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"allstop/internal/net/identity"
)

// issueForRequest is issueBundle if requestPath is empty. Otherwise the result has no private key.
func (f *issuerFlags) issueForRequest(holder identity.Identity, requestPath string) ([]byte, error) {
	if requestPath == "" {
		return f.issueBundle(holder)
	}
	request, err := os.ReadFile(requestPath)
	if err != nil {
		return nil, err
	}
	// PowerShell's redirection writes UTF-16.
	if request, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), request); err != nil {
		return nil, err
	}
	authority, err := identity.OpenAuthority(f.authorityDirectory)
	if err != nil {
		return nil, err
	}
	return authority.AnswerRequest(holder, request, f.validity)
}

func (app *application) newRequestCredentialsCommand() *cobra.Command {
	var keyPath string
	command := &cobra.Command{
		Use:   "request --key FILE",
		Short: "Ask for credentials whose private key stays on this machine",
		Long:  `Write a new private key to FILE, and print a request for "credentials issue --request". The request holds no secret.`,
		Example: `  allstop credentials request --key my.key > request.pem
  allstop credentials issue user dimitra --request request.pem --authority ca --controllers c1:7400 --output answer.json
  allstop credentials accept answer.json --key my.key --output dimitra.json`,
		Args: cobra.NoArgs,
		RunE: app.wrapLocalRun(func([]string) error {
			request, err := identity.CreateRequest(keyPath)
			if errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s already exists, and an earlier request may need it", keyPath)
			}
			if err != nil {
				return err
			}
			_, err = app.Stdout.Write(request)
			return err
		}),
	}
	command.Flags().StringVar(&keyPath, "key", "", "`FILE` to create")
	markRequired(command, "key")
	return command
}

func (app *application) newAcceptCredentialsCommand() *cobra.Command {
	var keyPath, outputPath string
	command := &cobra.Command{
		Use:   "accept ANSWER --key FILE --output FILE",
		Short: "Combine the answer to a request with its private key",
		Long:  "Write credentials from the key of a request and its ANSWER. An existing output is replaced only if it has the same pool, role and name.",
		Args:  cobra.ExactArgs(1),
		RunE: app.wrapLocalRun(func(arguments []string) error {
			file, err := readCredentialsFile(arguments[0])
			if err != nil {
				return err
			}
			if file.bundle, err = identity.CompleteBundle(keyPath, file.bundle); err != nil {
				return err
			}
			if _, err := os.Lstat(outputPath); err == nil {
				if previous, err := readCredentialsFile(outputPath); err != nil || !identity.IsRenewalOf(file.bundle, previous.bundle) {
					return fmt.Errorf("%s already exists, and holds no credentials of the same pool, role and name", outputPath)
				}
			}
			return app.writeCredentialsFile(outputPath, file)
		}),
	}
	command.Flags().StringVar(&keyPath, "key", "", "`FILE` that \"credentials request\" has written")
	command.Flags().StringVarP(&outputPath, "output", "o", "", "`FILE` for the credentials")
	markRequired(command, "key", "output")
	app.addJSONFlag(command)
	return command
}
