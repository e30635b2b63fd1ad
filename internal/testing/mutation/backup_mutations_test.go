package mutation

var destinationFailures = test{"backup", "TestDestinationFailures"}

var backupMutations = []mutation{
	{
		"backup-group-directory-sync", "backup/save_group.go",
		[]edit{{"s.directory.syncDirectory(s.getDataPath())", "nil"}},
		destinationFailures,
	},
	{
		"backup-pack-directory-sync", "backup/pack.go",
		[]edit{{"w.directory.syncDirectory(w.directory.getDataPath(packGroupID))", "nil"}},
		destinationFailures,
	},
	{
		"backup-data-directory-sync", "backup/generation.go",
		[]edit{{"d.syncDirectory(d.joinPath(dataDirectory))", "error(nil)"}},
		destinationFailures,
	},
	{
		"backup-generation-file-sync", "backup/generation.go",
		[]edit{{"d.syncDirectory(d.joinPath(generationsDirectory))", "nil"}},
		destinationFailures,
	},
	{
		"prune-sync-before-removal", "backup/prune.go",
		[]edit{{"p.syncDirectory(directory)", "nil"}},
		destinationFailures,
	},
	{
		"prune-restorability-check", "backup/prune_check.go",
		[]edit{{"if len(p.result.Generations)+len(p.reduced) == 0 {", "if true {"}},
		test{"backup", "TestPruneKeepsTheLastRestorableGeneration"},
	},
	{
		"restore-retention-check", "backup/retention.go",
		[]edit{{"if r.options.AllowDrop {", "if true {"}},
		test{"backup", "TestRestore"},
	},
}
