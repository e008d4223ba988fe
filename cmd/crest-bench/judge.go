package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"crest/internal/lab/history"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "judge RECORD",
		Short: "Judge a record that torture saved",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			record, err := history.Read(args[0])
			if err != nil {
				return err
			}
			return judgeRecord(record, args[0], cmd.OutOrStdout())
		},
	})
}

func judgeRecord(record *history.Record, path string, out io.Writer) error {
	verdict := history.Judge(record)
	verdict.Print(out, record)
	if err := verdict.Err(record); err != nil {
		return fmt.Errorf("%w; the record is %s", err, path)
	}
	return nil
}
