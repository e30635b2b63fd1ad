package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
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
		options.addClientFlags(newRevokeCommand(options)),
		options.addClientFlags(newSimpleCommand("list-revoked", "List the revoked certificates", options.withClient(printRevokedCertificates))))
	command.Example = "  sidelog cert create-ca\n" +
		"  sidelog cert create-node localhost 127.0.0.1\n" +
		"  sidelog cert create-client admin --role admin\n" +
		"  sidelog cert create-client importer --role write:metrics."
	return command
}

func newCreateAuthorityCommand(options *globalOptions) *cobra.Command {
	command := newCommand("create-ca", "Create the cluster's certificate authority: ca.crt and ca.key")
	directory := command.Flags().String("cert-dir", defaultCertDirectory, "output `directory`")
	lifetime := command.Flags().Duration("lifetime", defaultAuthorityLifetime, "validity period")
	command.RunE = options.withCertificate(func([]string) (string, error) { return security.CreateAuthority(*directory, *lifetime) })
	return command
}

func newCreateNodeCertCommand(options *globalOptions) *cobra.Command {
	command := newCommand("create-node HOST...", "Create node.crt and node.key for the given host names and IP addresses")
	getIssueOptions := addIssueFlags(command)
	command.RunE = options.withCertificate(func(hosts []string) (string, error) { return security.IssueNode(getIssueOptions(), hosts) })
	return command
}

func newCreateClientCertCommand(options *globalOptions) *cobra.Command {
	var roles []string
	command := newCommand("create-client NAME --role ROLE[:PREFIX]...", "Create client.NAME.crt and client.NAME.key")
	getIssueOptions := addIssueFlags(command)
	command.Flags().StringSliceVar(&roles, "role", nil, "read, consume, write or admin, as `ROLE[:PREFIX]`; a prefix limits it to group names that start with it (required, repeatable)")
	cobra.CheckErr(command.MarkFlagRequired("role"))
	command.RunE = options.withCertificate(func(args []string) (string, error) {
		var grants []security.Grant
		for _, role := range roles {
			grant, err := security.ParseGrant(role)
			if err != nil {
				return "", err
			}
			grants = append(grants, grant)
		}
		return security.IssueClient(getIssueOptions(), args[0], grants)
	})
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

// withCertificate returns the RunE of a command that creates a certificate.
func (o *globalOptions) withCertificate(create func(args []string) (path string, err error)) runFunc {
	return func(command *cobra.Command, args []string) error {
		path, err := create(args)
		if err != nil {
			return err
		}
		return o.printResult(command, map[string]string{"certificate": path}, "created %s and its key", path)
	}
}

func newRevokeCommand(options *globalOptions) *cobra.Command {
	var serial, issuer string
	command := newCommand("revoke {FILE | --serial HEX [--issuer HEX]}", "Make every node refuse one certificate for good, and close its connections")
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		certificate := &api.RevokedCertificate{}
		switch {
		case len(args) == 1 && serial == "" && issuer == "":
			certificate, err = security.DescribeCertificate(args[0])
		case len(args) == 0 && serial != "":
			if certificate.Serial, err = security.ParseSerial(serial); err == nil {
				certificate.Issuer, err = security.ParseIssuer(issuer)
			}
		default:
			err = errors.New("expected either a certificate file or --serial, with an optional --issuer")
		}
		if err != nil {
			return err
		}
		return options.runClient(command, func(ctx context.Context, s *session) error {
			list, err := s.client.RevokeCertificate(ctx, certificate)
			// The revocation closes the caller's connections, and the retry is refused.
			if security.IsRevocationError(err, certificate.Serial) {
				return fmt.Errorf("the revocation of serial %s has taken effect; it is this command's own certificate, so repeat the command with another to confirm that every node has applied it", certificate.Serial)
			}
			if err != nil {
				return err
			}
			if security.RevocationList(list.GetCertificates()).Contains(certificate.Serial, "") {
				certificate.Issuer = ""
			}
			return s.print(certificate, "revoked the certificate with serial %s (issuer: %s)", certificate.Serial, formatIssuer(certificate))
		})
	}
	command.Flags().StringVar(&serial, "serial", "", "the certificate's serial number, as in the audit log")
	command.Flags().StringVar(&issuer, "issuer", "", "the certificate's issuer, as in the audit log (default: every CA)")
	return command
}

func formatIssuer(certificate *api.RevokedCertificate) string {
	return cmp.Or(certificate.GetIssuer(), "any")
}

func printRevokedCertificates(ctx context.Context, s *session, _ []string) error {
	list, err := s.client.ListRevokedCertificates(ctx)
	if err != nil {
		return err
	}
	rows := [][]any{{"SERIAL", "NAME", "ISSUER"}}
	for _, certificate := range list.GetCertificates() {
		rows = append(rows, []any{certificate.GetSerial(), cmp.Or(certificate.GetName(), "-"), formatIssuer(certificate)})
	}
	return s.printTable(list, rows)
}
