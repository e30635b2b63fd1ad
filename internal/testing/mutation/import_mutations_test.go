package mutation

var (
	shortImportHistories     = test{"importer", "TestAllShortHistories"}
	supersededImportVersions = test{"importer", "TestSupersededVersionIsNotSaved"}
	randomImportHistories    = test{"importer", "TestRandomHistories"}
)

var importMutations = []mutation{
	{
		"import-doubt-by-bytes", "importer/decide.go",
		[]edit{{"(!r.isEmpty() || equal.file == named.getFile())", "equal.file == named.getFile()"}, {"equal != nil && !r.isEmpty()", "false"}},
		shortImportHistories,
	},
	{
		"import-doubt-by-superseded-bytes", "importer/decide.go",
		[]edit{{"equal != nil && !r.isEmpty()", "false"}},
		supersededImportVersions,
	},
	{
		"import-doubt-by-name", "importer/decide.go",
		[]edit{{"return d.candidates.findEqualName(&r.Row)", "return nil"}},
		shortImportHistories,
	},
	{
		"import-doubt-at-commit", "importer/commit.go",
		[]edit{{"v.Offset < *request.CheckedOffset", "true"}},
		randomImportHistories,
	},
	{
		"import-unchecked-digest", "importer/commit.go",
		[]edit{{"isChecked && !request.HasUncheckedDigest", "isChecked"}},
		randomImportHistories,
	},
	{
		"import-current-version-at-commit", "importer/commit.go",
		[]edit{{"r.match != nil && !isSuperseding(row, r.match)", "false"}},
		randomImportHistories,
	},
}
