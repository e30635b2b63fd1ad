package client

import (
	"context"
	"fmt"

	"github.com/milvale/sidelog/api"
)

// The leader compares an alias of a file without an ID only with copy index 0, and assignCopies
// removes an alias under which a listed file was saved. Unlisted files may have been saved under it too.

// aliasMatch is the name and the digest of the record that an alias has found.
type aliasMatch struct{ name, digest string }

// setAliasMatches sets the aliasMatch of each file that is ambiguous because of an alias.
func setAliasMatches(files []*plannedFile) {
	for _, file := range selectFiles(files, func(f *plannedFile) bool { return f.ID == "" && f.check.GetState() == api.ImportCheck_STATE_AMBIGUOUS }) {
		if name := string(file.check.SavedAs.GetName()); name != "" && name != string(file.identity.Name) {
			file.aliasMatch = &aliasMatch{name, string(file.result.Digest)}
		}
	}
}

// removeOmittedAliases removes, from each file without an ID, the aliases that find a record at its OtherOffsets. The full list has a file of that name.
func (g *groupPlan) removeOmittedAliases(ctx context.Context, files []*plannedFile) error {
	for len(files) > 0 {
		setAliasMatches(files)
		files = selectFiles(files, func(f *plannedFile) bool {
			if f.aliasMatch == nil || f.check.State != api.ImportCheck_STATE_AMBIGUOUS || !f.hasOmittedRecord() {
				return false
			}
			aliasCount := len(f.identity.Aliases)
			f.removeAliases(func(alias string) bool { return alias == string(f.check.SavedAs.GetName()) })
			return len(f.identity.Aliases) < aliasCount
		})
		if err := g.query(ctx, files); err != nil {
			return err
		}
	}
	return nil
}

// checkUnlistedAliases makes one missing file ambiguous for each record of its aliasMatch that belongs to no listed file.
func (g *groupPlan) checkUnlistedAliases(ctx context.Context, files []*plannedFile) error {
	missing := selectFiles(files, func(f *plannedFile) bool {
		return f.aliasMatch != nil && f.check.State == api.ImportCheck_STATE_MISSING
	})
	if len(missing) == 0 {
		return nil
	}
	type copyKey struct {
		aliasMatch
		index uint32
	}
	listedCopies, listedOrigins, listedSources := make(map[copyKey]bool), make(map[uint64]bool), make(map[string]bool)
	for _, file := range g.distinct {
		if listedSources[string(file.identity.Source)] = len(file.identity.Source) > 0; file.check.GetResult() != nil {
			listedOrigins[getOriginOffset(file.check)] = true
		}
		if saved := file.check.GetSavedAs(); file.isSaved() {
			listedCopies[copyKey{aliasMatch{string(saved.GetName()), string(file.result.Digest)}, saved.GetCopy()}] = true
		}
	}
	nextCopies, isExhausted := make(map[aliasMatch]uint32), make(map[aliasMatch]bool)
	for _, file := range missing {
		for match := *file.aliasMatch; !isExhausted[match] && file.check.State == api.ImportCheck_STATE_MISSING; nextCopies[match]++ {
			if listedCopies[copyKey{match, nextCopies[match]}] {
				continue
			}
			check, err := g.queryCopy(ctx, match, nextCopies[match])
			switch {
			case err != nil:
				return err
			case check.Result == nil:
				isExhausted[match] = true
			case !listedOrigins[getOriginOffset(check)] && !listedSources[string(check.SavedAs.GetSource())] && !file.hasOtherOffset(check.Result.GetOffset()):
				file.check.State, file.check.Result, file.check.SavedAs = api.ImportCheck_STATE_AMBIGUOUS, check.Result, check.SavedAs
				file.check.Reason = fmt.Sprintf("file %.140q %s", file.identity.Name, api.DescribeAliasMatch([]byte(match.name), check.Result.GetOffset()))
			}
		}
	}
	return nil
}

// queryCopy returns a check whose Result is the record of match with copyIndex, or nil.
func (g *groupPlan) queryCopy(ctx context.Context, match aliasMatch, copyIndex uint32) (*api.ImportCheck, error) {
	probe := &plannedFile{plan: g, identity: &api.ImportFile{Name: []byte(match.name), Copy: copyIndex, SharesName: true}}
	probe.result.Digest = []byte(match.digest)
	err := g.query(ctx, []*plannedFile{probe})
	return probe.check, err
}
