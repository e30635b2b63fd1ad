package cli

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/internal/security"
)

const (
	defaultCertDirectory     = "certs"
	defaultLeafLifetime      = 365 * 24 * time.Hour
	defaultAuthorityLifetime = 10 * defaultLeafLifetime
)

func newCertCommand(options *globalOptions) *cobra.Command {
	command := newParentCommand("cert", "Create and revoke TLS certificates of nodes and clients",
		newCreateAuthorityCommand(options), newCreateNodeCertCommand(options), newCreateClientCertCommand(options),
		options.addClientFlags(newRevokeCommand(options)), options.addClientFlags(newListRevokedCommand(options)))
	command.Example = "  sidelog cert create-ca\n" +
		"  sidelog cert create-node localhost 127.0.0.1\n" +
		"  sidelog cert create-client admin --role admin\n" +
		"  sidelog cert create-client importer --role write:metrics."
	return command
}

func newCreateAuthorityCommand(options *globalOptions) *cobra.Command {
	var directory string
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "create-ca",
		Short: "Create the cluster's certificate authority: ca.crt and ca.key",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.printCertificate(command, func() (string, error) { return security.CreateAuthority(directory, lifetime) })
		},
	}
	command.Flags().StringVar(&directory, "cert-dir", defaultCertDirectory, "output `directory`")
	command.Flags().DurationVar(&lifetime, "lifetime", defaultAuthorityLifetime, "validity period")
	return command
}

func newCreateNodeCertCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "create-node HOST...",
		Short: "Create node.crt and node.key for the given host names and IP addresses",
		Args:  cobra.MinimumNArgs(1),
	}
	getIssueOptions := addIssueFlags(command)
	command.RunE = func(command *cobra.Command, hosts []string) error {
		return options.printCertificate(command, func() (string, error) { return security.IssueNode(getIssueOptions(), hosts) })
	}
	return command
}

func newCreateClientCertCommand(options *globalOptions) *cobra.Command {
	var roles []string
	command := &cobra.Command{
		Use:   "create-client NAME --role ROLE[:PREFIX]...",
		Short: "Create client.NAME.crt and client.NAME.key",
		Args:  cobra.ExactArgs(1),
	}
	getIssueOptions := addIssueFlags(command)
	command.Flags().StringSliceVar(&roles, "role", nil, "read, consume, write or admin, as `ROLE[:PREFIX]`; a prefix limits it to group names that start with it (required, repeatable)")
	cobra.CheckErr(command.MarkFlagRequired("role"))
	command.RunE = func(command *cobra.Command, args []string) error {
		var grants []security.Grant
		for _, role := range roles {
			grant, err := security.ParseGrant(role)
			if err != nil {
				return err
			}
			grants = append(grants, grant)
		}
		return options.printCertificate(command, func() (string, error) { return security.IssueClient(getIssueOptions(), args[0], grants) })
	}
	return command
}

// addIssueFlags returns a function that reads the flags after they are parsed.
func addIssueFlags(command *cobra.Command) func() security.IssueOptions {
	var issue security.IssueOptions
	flags := command.Flags()
	flags.StringVar(&issue.OutputDirectory, "cert-dir", defaultCertDirectory, "output `directory`")
	flags.StringVar(&issue.AuthorityDirectory, "ca-dir", "", "`directory` of ca.crt and ca.key (default: --cert-dir)")
	flags.DurationVar(&issue.Lifetime, "lifetime", defaultLeafLifetime, "validity period")
	flags.BoolVar(&issue.Overwrite, "overwrite", false, "replace an existing certificate and key")
	return func() security.IssueOptions {
		issue.AuthorityDirectory = cmp.Or(issue.AuthorityDirectory, issue.OutputDirectory)
		return issue
	}
}

func (o *globalOptions) printCertificate(command *cobra.Command, create func() (path string, err error)) error {
	path, err := create()
	if err != nil {
		return err
	}
	return o.printResult(command, map[string]string{"certificate": path}, "created %s and its key", path)
}
