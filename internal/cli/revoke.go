package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
)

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
