package cli

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
)

func newRevokeCommand(options *globalOptions) *cobra.Command {
	var serial string
	command := &cobra.Command{
		Use:   "revoke {FILE | --serial HEX}",
		Short: "Make every node refuse one certificate for good, and close its connections",
		Args:  requireArgs(0, 1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			certificate := &api.RevokedCertificate{}
			switch {
			case len(args) == 1 && serial == "":
				certificate, err = security.DescribeCertificate(args[0])
			case len(args) == 0 && serial != "":
				certificate.Serial, err = security.ParseSerial(serial)
			default:
				err = errors.New("expected either a certificate file or --serial")
			}
			if err != nil {
				return err
			}
			return options.runClient(command, func(ctx context.Context, s *session) error {
				if _, err := s.client.RevokeCertificate(ctx, certificate); err != nil {
					return err
				}
				return s.print(certificate, "revoked the certificate with serial %s", certificate.Serial)
			})
		},
	}
	command.Flags().StringVar(&serial, "serial", "", "the certificate's serial number, as in the audit log")
	return command
}

func newListRevokedCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "list-revoked",
		Short: "List the revoked certificates",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.runClient(command, func(ctx context.Context, s *session) error {
				list, err := s.client.ListRevokedCertificates(ctx)
				if err != nil {
					return err
				}
				rows := [][]any{{"SERIAL", "NAME"}}
				for _, certificate := range list.GetCertificates() {
					rows = append(rows, []any{certificate.GetSerial(), cmp.Or(certificate.GetName(), "-")})
				}
				return s.printTable(list, rows)
			})
		},
	}
}
