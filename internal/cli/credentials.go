package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/net/identity"
)

const defaultValidity = 365 * 24 * time.Hour

var roleNames = []string{string(identity.RoleNode), string(identity.RoleController), string(identity.RoleUser), string(identity.RoleAdministrator)}

func (app *application) newCredentialsCommand() *cobra.Command {
	return newParentCommand("credentials", "Create the pool's certificate authority, and issue, renew and revoke credentials",
		app.newCreateAuthorityCommand(), app.newIssueCommand(), app.newRequestCredentialsCommand(), app.newAcceptCredentialsCommand(),
		app.newRenewCommand(), app.newShowCredentialsCommand(), app.newRevokeCommand())
}

// wrapLocalRun is wrapRun for a command that involves no cluster, so that every error is a usage error.
func (app *application) wrapLocalRun(run func(arguments []string) error) runFunction {
	return app.wrapRun(func(_ context.Context, arguments []string) error { return withExitCode(exitUsage, run(arguments)) })
}

func addAuthorityFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "authority", "", "`DIR` of the certificate authority")
	markRequired(command, "authority")
}

// issuerFlags are the flags of the commands that sign a certificate.
type issuerFlags struct {
	authorityDirectory string
	validity           time.Duration
}

func (f *issuerFlags) registerFlags(command *cobra.Command) {
	addAuthorityFlag(command, &f.authorityDirectory)
	command.Flags().DurationVar(&f.validity, "validity", defaultValidity, "time until the certificate expires")
}

func (f *issuerFlags) issueBundle(holder identity.Identity) ([]byte, error) {
	authority, err := identity.OpenAuthority(f.authorityDirectory)
	if err != nil {
		return nil, err
	}
	return authority.IssueBundleFor(holder, f.validity)
}

func (app *application) newCreateAuthorityCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "create-authority --authority DIR",
		Short: "Create the certificate authority of a new pool",
		Long:  "Create a certificate authority in DIR. Whoever can read DIR controls the pool, so keep it off the pool's machines.",
		Args:  cobra.NoArgs,
		RunE: app.wrapLocalRun(func([]string) error {
			_, err := identity.CreateAuthority(directory)
			if errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s already holds a certificate authority", directory)
			}
			if err != nil {
				return err
			}
			return writeText(app.Stdout, "Created a certificate authority in "+directory+".")
		}),
	}
	addAuthorityFlag(command, &directory)
	return command
}

func (app *application) newIssueCommand() *cobra.Command {
	var flags issuerFlags
	var outputPath, requestPath string
	var controllers, groupNames []string
	var mayRoute bool
	command := &cobra.Command{
		Use:   "issue ROLE NAME --authority DIR --output FILE",
		Short: "Issue credentials for a node, controller, user or administrator",
		Long: `Write a new private key and certificate to FILE, which must not exist, with mode 0600. For the ROLE
node or controller, FILE is the daemon's --credentials. For user or administrator it is a client
configuration, which needs --controllers. With --request, FILE has no key, and is for "credentials accept".`,
		Example: `  allstop credentials issue node build-017 --authority ca --output build-017.pem
  allstop credentials issue user dimitra --authority ca --controllers c1:7400,c2:7400,c3:7400 --output dimitra.json`,
		Args:      cobra.ExactArgs(2),
		ValidArgs: roleNames,
		RunE: app.wrapLocalRun(func(arguments []string) error {
			role := identity.Role(arguments[0])
			groups, err := identity.NewGroupSet(groupNames)
			if err != nil {
				return err
			}
			bundle, err := flags.issueForRequest(identity.Identity{Role: role, Name: arguments[1], MayRoute: mayRoute, Groups: groups}, requestPath)
			if err != nil {
				return err
			}
			if isClient := role == identity.RoleUser || role == identity.RoleAdministrator; isClient != (len(controllers) > 0) {
				return errors.New("--controllers is required for the roles user and administrator, and applies to no other")
			}
			if err := validateAddresses(controllers); err != nil {
				return err
			}
			if _, err := os.Lstat(outputPath); err == nil {
				return fmt.Errorf("%s already exists; `allstop credentials renew` replaces credentials", outputPath)
			}
			return app.writeCredentialsFile(outputPath, credentialsFile{bundle, controllers})
		}),
	}
	flags.registerFlags(command)
	command.Flags().StringVarP(&outputPath, "output", "o", "", "`FILE` to create")
	command.Flags().StringSliceVar(&controllers, "controllers", nil, "the controllers, as `HOST:PORT,...`")
	command.Flags().BoolVar(&mayRoute, "router", false, "let the node start with --router, and so carry the messages of all builds")
	command.Flags().StringSliceVar(&groupNames, "group", nil, "make the user a member of this `GROUP`; repeatable")
	command.Flags().StringVar(&requestPath, "request", "", "certify the key of this `FILE` from \"credentials request\"")
	markRequired(command, "output")
	app.addJSONFlag(command)
	return command
}

func (app *application) newRenewCommand() *cobra.Command {
	var flags issuerFlags
	command := &cobra.Command{
		Use:   "renew FILE --authority DIR",
		Short: "Replace credentials with new ones for the same role and name",
		Long: `Atomically replace the key and the certificate in FILE, which holds a daemon's credentials or a
client configuration. A running daemon picks up its new file without a restart. The old certificate
stays valid until it expires or its serial number is revoked. Expired credentials must be issued anew.`,
		Args: cobra.ExactArgs(1),
		RunE: app.wrapLocalRun(func(arguments []string) error {
			file, err := readCredentialsFile(arguments[0])
			if err != nil {
				return err
			}
			credentials, err := identity.ParseCredentials(file.bundle)
			if err != nil {
				return err
			}
			if file.bundle, err = flags.issueBundle(credentials.GetIdentity()); err != nil {
				return err
			}
			renewed, err := identity.ParseCredentials(file.bundle)
			if err != nil {
				return err
			}
			if _, err := credentials.VerifyPeer(renewed.GetCertificate().Leaf); err != nil {
				return fmt.Errorf("%s is not from the authority in %s: %w", arguments[0], flags.authorityDirectory, err)
			}
			return app.writeCredentialsFile(arguments[0], file)
		}),
	}
	flags.registerFlags(command)
	app.addJSONFlag(command)
	return command
}

func (app *application) newShowCredentialsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show FILE",
		Short: "Print the role, name, serial number and expiry time of credentials",
		Args:  cobra.ExactArgs(1),
		RunE: app.wrapLocalRun(func(arguments []string) error {
			file, err := readCredentialsFile(arguments[0])
			if err != nil {
				return err
			}
			if _, err := identity.ParseCredentials(file.bundle); err != nil {
				return err
			}
			return app.printCredentials(file.bundle)
		}),
	}
	app.addJSONFlag(command)
	return command
}

func (app *application) newRevokeCommand() *cobra.Command {
	var serial string
	command := &cobra.Command{
		Use:   "revoke ROLE NAME",
		Short: "Make the pool refuse credentials",
		Long: `Make the pool refuse all present and future credentials of ROLE and NAME or, with --serial, one
certificate, and close their connections. With the ROLE group, that group no longer gives access.
This cannot be undone. For administrators.`,
		Args:      cobra.ExactArgs(2),
		ValidArgs: roleNames,
		PreRunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("serial") && serial == "" {
				return newUsageError("--serial is empty, expected a serial number; leave the flag out to revoke all credentials of the name")
			}
			return nil
		},
		RunE: app.wrapPoolRun(func(ctx context.Context, pool *client.Client, arguments []string) error {
			request := &pb.Revocation{Role: arguments[0], Name: strings.TrimPrefix(arguments[1], identity.GroupPrefix), Serial: serial}
			if _, err := client.CallChange(ctx, pool, pb.NewAdministrationServiceClient, pb.AdministrationServiceClient.RevokeCredential, request); err != nil {
				return err
			}
			revoked := "all credentials"
			if request.Role == "group" {
				revoked = "all memberships"
			} else if serial != "" {
				revoked = "certificate " + serial
			}
			return writeText(app.Stdout, fmt.Sprintf("Revoked %s of %s %s.", revoked, request.Role, request.Name))
		}),
	}
	command.Flags().StringVar(&serial, "serial", "", "revoke only the certificate with this serial `NUMBER`")
	return command
}

// credentialsFile is a daemon's PEM bundle or, if it has controllers, a client configuration.
type credentialsFile struct {
	bundle      []byte
	controllers []string
}

func readCredentialsFile(path string) (credentialsFile, error) {
	content, err := os.ReadFile(path)
	if err != nil || !bytes.ContainsRune(content, '{') {
		return credentialsFile{bundle: content}, err
	}
	config, err := client.LoadConfig(path)
	if err != nil {
		return credentialsFile{}, err
	}
	return credentialsFile{[]byte(config.Credentials), config.Controllers}, nil
}

func (app *application) writeCredentialsFile(path string, file credentialsFile) (err error) {
	if len(file.controllers) == 0 {
		err = identity.WriteCredentials(path, file.bundle)
	} else {
		err = client.WriteConfig(path, &client.Config{Controllers: file.controllers, Credentials: string(file.bundle)})
	}
	if err != nil {
		return err
	}
	return app.printCredentials(file.bundle)
}

func (app *application) printCredentials(bundle []byte) error {
	holder, notAfter, err := identity.DescribeCertificates(bundle)
	if err != nil {
		return err
	}
	expiryTime := notAfter.UTC().Format(time.RFC3339)
	if app.json {
		return writeJSON(app.Stdout, map[string]any{"role": holder.Role, "name": holder.Name, "serial": holder.Serial, "expiry_time": expiryTime, "router": holder.MayRoute,
			"groups": holder.Groups.ListNames()})
	}
	if holder.MayRoute {
		holder.Name += " (router)"
	}
	if holder.Groups != "" {
		holder.Name += " (groups " + strings.Join(holder.Groups.ListNames(), ", ") + ")"
	}
	return writeText(app.Stdout, fmt.Sprintf("%s %s, serial %s, expires %s", holder.Role, holder.Name, holder.Serial, expiryTime))
}
