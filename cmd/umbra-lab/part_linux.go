package main

import (
	"context"
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"umbra/lab/fabric"
	"umbra/lab/part"
)

// partFlags are those of the commands that run processes on this machine.
type partFlags struct{ umbra, logs string }

func (p *partFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.umbra, "umbra", "", "run this `binary` (default: build the checkout's, or take the one beside umbra-lab)")
	cmd.Flags().StringVar(&p.logs, "logs", "", "keep the logs in this `folder`")
}

func init() {
	var flags partFlags
	var listen string
	cmd := &cobra.Command{
		Use:   "part --listen ADDR",
		Short: "Be one machine of a run that spans several",
		Long: "Holds this machine's share of one `umbra-lab run --machines`, and exits when that run ends.\n" +
			"It needs root, and the same " + secretVariable + " as the run.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return flags.serve(cmd.Context(), listen) },
	}
	flags.add(cmd)
	cmd.Flags().StringVar(&listen, "listen", "", "the `address` for orders (TCP) and for the tunnel (UDP)")
	cmd.MarkFlagRequired("listen")
	root.AddCommand(cmd)
}

func (p *partFlags) serve(ctx context.Context, listen string) error {
	secret, err := sharedSecret()
	if err != nil {
		return err
	}
	if !fabric.Isolated() {
		return p.isolate(ctx, true, false)
	}
	config, err := p.settle()
	if err != nil {
		return err
	}
	var orders net.Listener
	if orders, config.Tunnel, err = listenOnOnePort(listen); err != nil {
		return err
	}
	defer config.Tunnel.Close()
	fmt.Println("waiting for a run at", orders.Addr())
	conn, err := part.Admit(ctx, orders, secret)
	if err != nil {
		return err
	}
	return part.Serve(ctx, conn, config)
}

// listenOnOnePort opens the same port for the orders and the tunnel. With port 0 it tries
// several, since one that is free for TCP may be taken for UDP.
func listenOnOnePort(address string) (orders net.Listener, tunnel *net.UDPConn, err error) {
	const tries = 20
	for range tries {
		if orders, err = net.Listen("tcp", address); err != nil {
			return nil, nil, err
		}
		if tunnel, err = part.ListenTunnel(orders.Addr().String()); err == nil {
			return orders, tunnel, nil
		}
		orders.Close()
	}
	return nil, nil, err
}

// isolate runs the command again in namespaces of its own, and exits as that
// does. It returns only an error.
func (p *partFlags) isolate(ctx context.Context, keepNetwork, switches bool) error {
	if err := fabric.Usable(); err != nil {
		return err
	}
	binary, err := part.OpenBinary(ctx, p.umbra, switches)
	if err != nil {
		return err
	}
	code, err := fabric.Isolate(ctx, keepNetwork, binary)
	if err == nil {
		os.Exit(code)
	}
	return err
}

// settle is the first step of the command that isolate started.
func (p *partFlags) settle() (config part.Config, err error) {
	if err := fabric.Settle(); err != nil {
		return config, err
	}
	if config.Logs = p.logs; p.logs != "" {
		if err := os.MkdirAll(p.logs, 0o755); err != nil {
			return config, err
		}
	}
	config.Umbra, err = part.Install(os.NewFile(3, "umbra"))
	return config, err
}
