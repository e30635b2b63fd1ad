# `recover group --before-offset 0100` meant offset 64

**Found by** an independent model tester of the clients, as a lead from reading about `--epoch 010`.

**How it showed.** A number with a leading zero was octal, so a recovery kept fewer records than were asked for. The file names of
`read --output-dir` have such zeros.

**Cause.** pflag's integers guess the base. Only some offsets had a decimal flag type.

**Fix.** Every integer flag of every command reads digits as decimal.

**Test.** `cli.TestIntegerFlagsWithLeadingZerosAreDecimal`.
