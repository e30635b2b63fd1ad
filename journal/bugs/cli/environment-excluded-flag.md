# A variable conflicted with a flag of the command line

- **Found by:** a model developer, who reproduced a lead.
- **Symptom:** `read --from-time` failed if `SIDELOG_FROM` was set. The output flags of `read`, the retention flags and `--dry-run` had the same mistake.
- **Cause:** The command line overrode only the variable of the same flag.
- **Fix:** The variable of a flag that the command line excludes is skipped. `--remaining` with `SIDELOG_DRY_RUN` stays an error, so that no dry run becomes an import.
- **Cost:** None.
- **Tests:** `cli.TestCommandLineOverridesVariableOfExcludedFlag`.
