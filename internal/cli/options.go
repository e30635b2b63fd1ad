package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
)

const (
	defaultAddress = "127.0.0.1:7400"
	defaultTimeout = 30 * time.Second
)

// globalOptions holds the flags that several commands share. Every command has
// --json; addClientFlags adds the others.
type globalOptions struct {
	// args is the command line, without the program.
	args      []string
	json      bool
	addresses []string
	clusterID uint64
	zone      string
	// isFirstAddressLocal makes the first of addresses the client's Config.LocalAddress.
	isFirstAddressLocal bool
	timeout             time.Duration
	certDirectory       string
	certName            string
}

// addClientFlags adds the flags that locate a cluster to command and its subcommands.
func (o *globalOptions) addClientFlags(command *cobra.Command) *cobra.Command {
	flags := command.PersistentFlags()
	flags.StringSliceVar(&o.addresses, "addr", []string{defaultAddress}, "`HOST:PORT` of one or more nodes, separated by commas")
	flags.Func("cluster-id", "talk only to the cluster with this `ID`, as shown by 'sidelog status'", func(text string) (err error) {
		o.clusterID, err = api.ParseClusterID(text)
		return err
	})
	flags.StringVar(&o.zone, "zone", "", "subscriptions, downloads and follower reads prefer the nodes in this `zone`")
	flags.DurationVar(&o.timeout, "timeout", defaultTimeout, "fail when a request makes no progress for this long")
	flags.StringVar(&o.certDirectory, "cert-dir", "", "`directory` of the TLS certificates; without it the connection is not encrypted")
	flags.StringVar(&o.certName, "cert-name", "admin", "`name` of the client certificate in --cert-dir")
	return command
}
