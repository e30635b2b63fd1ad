package backup

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/pb"
)

// A generation file is generationFileFormatLine, a backuppb.Generation, and the XXH3-128 of both.
const generationFileFormatLine = "sidelog backup 2\n"

var generationFileNamePattern = regexp.MustCompile(`^([0-9]{8,18})\.generation$`)

// GenerationSummary describes one generation.
type GenerationSummary struct {
	Generation uint64 `json:"generation"`
	// State is "complete", "partial" or "damaged".
	State     string    `json:"state"`
	Time      time.Time `json:"time"`
	ClusterID string    `json:"cluster_id"`
	// GroupCount and LogSizeBytes include the copies that are shared with earlier generations.
	GroupCount   int    `json:"group_count"`
	LogSizeBytes uint64 `json:"log_size_bytes"`
	// FailedGroups lists the groups that the run could not save.
	FailedGroups []string `json:"failed_groups"`
}

func isComplete(generation *backuppb.Generation) bool {
	return generation != nil && len(generation.Failures) == 0
}

func summarizeGeneration(number uint64, generation *backuppb.Generation) GenerationSummary {
	summary := GenerationSummary{Generation: number, State: "damaged", FailedGroups: []string{}}
	if generation == nil {
		return summary
	}
	summary.State, summary.Time, summary.GroupCount = "complete", time.UnixMilli(generation.TimeUnixMs).UTC(), len(generation.Groups)
	if generation.ClusterId != 0 {
		summary.ClusterID = api.FormatID(generation.ClusterId)
	}
	for _, saved := range generation.Groups {
		summary.LogSizeBytes += saved.Status.GetLogSizeBytes()
	}
	for _, failure := range generation.Failures {
		summary.State = "partial"
		if failure.Group != "" {
			summary.FailedGroups = append(summary.FailedGroups, failure.Group)
		}
	}
	return summary
}

// ListGenerations describes the generations, oldest first.
func (d *Directory) ListGenerations() ([]GenerationSummary, error) {
	lock, err := d.lockForReading()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	numbers, err := d.requireGenerationNumbers()
	var summaries []GenerationSummary
	for _, number := range numbers {
		generation, _ := d.readGeneration(number) // Verify reports the cause.
		summaries = append(summaries, summarizeGeneration(number, generation))
	}
	return summaries, err
}

// ListGroups describes the groups of a generation.
func (d *Directory) ListGroups(number uint64) ([]Summary, error) {
	generation, _, err := d.selectGeneration(&number)
	var summaries []Summary
	for _, saved := range generation.GetGroups() {
		summaries = append(summaries, summarizeCopy(saved))
	}
	return summaries, err
}

func (d *Directory) getGenerationFilePath(number uint64) string {
	return d.joinPath(generationsDirectory, fmt.Sprintf("%08d.generation", number))
}

// listGenerationNumbers returns the numbers in ascending order.
func (d *Directory) listGenerationNumbers() (numbers []uint64, err error) {
	if _, hasLog, err := d.listFormat1Groups(); err != nil {
		return nil, fmt.Errorf("list backups: %w", err)
	} else if hasLog {
		numbers = append(numbers, format1Generation)
	}
	names, err := d.listOptionalDirectory(d.joinPath(generationsDirectory))
	for _, name := range names {
		if match := generationFileNamePattern.FindStringSubmatch(name); match != nil {
			number, _ := strconv.ParseUint(match[1], 10, 64) // The pattern bounds it.
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (d *Directory) requireGenerationNumbers() ([]uint64, error) {
	numbers, err := d.listGenerationNumbers()
	if err == nil && len(numbers) == 0 {
		return nil, fmt.Errorf("%s holds no backup", d.path)
	}
	return numbers, err
}

func (d *Directory) checkGenerationExists(numbers []uint64, number uint64) error {
	if !slices.Contains(numbers, number) {
		return fmt.Errorf("%s has no generation %d; 'sidelog generation list' shows the ones that it has", d.path, number)
	}
	return nil
}

// errNewerFormat marks an intact generation file that only a later release understands.
var errNewerFormat = errors.New("a later release wrote it")

// errUnreadableGenerationFile marks a failed read, which is no evidence of damage.
var errUnreadableGenerationFile = errors.New("a generation file is unreadable; if that persists, delete the file, which loses the copies that only it lists")

func (d *Directory) readGeneration(number uint64) (*backuppb.Generation, error) {
	if number == format1Generation {
		return d.readFormat1Generation()
	}
	return d.readGenerationFile(d.getGenerationFilePath(number), number)
}

func (d *Directory) readGenerationFile(path string, number uint64) (*backuppb.Generation, error) {
	content, err := d.readFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreadableGenerationFile, err)
	}
	bodyBytes := max(len(content)-api.DigestBytes, 0)
	if err := compareDigests(path, api.ComputeDigest(content[:bodyBytes]), content[bodyBytes:]); err != nil {
		return nil, err
	}
	generation := &backuppb.Generation{}
	body, hasFormatLine := bytes.CutPrefix(content[:bodyBytes], []byte(generationFileFormatLine))
	if !hasFormatLine || generation.UnmarshalVT(body) != nil || pb.CheckKnownFields(generation) != nil {
		return nil, fmt.Errorf("cannot read %s: %w", path, errNewerFormat)
	}
	if generation.Number != number {
		return nil, fmt.Errorf("%s holds generation %d, expected %d", path, generation.Number, number)
	}
	renameDisplacedCopies(generation.Groups)
	if err := checkCopyNames(generation.Groups); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return generation, nil
}

// renameDisplacedCopies repairs a generation file of an earlier release, which has a displaced group's former name at the position of its listed one.
func renameDisplacedCopies(copies []*backuppb.GroupCopy) {
	for index := 1; index < len(copies); index++ {
		if status := copies[index].Status; status != nil && status.Group <= copies[index-1].Status.GetGroup() {
			status.Group = getDisplacedName(status)
		}
	}
}

func getDisplacedName(status *api.GroupStatus) string {
	return (&pb.Descriptor{Name: status.GetGroup(), GroupId: status.GetGroupId()}).GetDisplacedName()
}

// findDisplacedCopy returns the copy that has the former name of the displaced group name, or nil.
func findDisplacedCopy(generation *backuppb.Generation, name string) *backuppb.GroupCopy {
	groupID := pb.ParseDisplacedName(name)
	for _, saved := range generation.Groups {
		if saved.Status.GetGroupId() == groupID && getDisplacedName(saved.Status) == name {
			return saved
		}
	}
	return nil
}

func checkCopyNames(copies []*backuppb.GroupCopy) error {
	for index, saved := range copies {
		name := saved.Status.GetGroup()
		if api.ValidateName("group", name) != nil || (index > 0 && name <= copies[index-1].Status.Group) {
			return fmt.Errorf("the name %.140q of group %d is invalid or out of order", name, index)
		}
	}
	return nil
}

// writeGeneration is the commit point of a run. The group directories must be synced.
func (d *Directory) writeGeneration(generation *backuppb.Generation) error {
	return d.writeGenerationFile(d.getGenerationFilePath(generation.Number), generation)
}

func (d *Directory) writeGenerationFile(path string, generation *backuppb.Generation) error {
	// readGenerationFile would refuse the fields of a cluster that runs a later release.
	pb.DiscardUnknownFields(generation)
	if err := checkCopyNames(generation.Groups); err != nil {
		return err
	}
	if err := d.syncDirectory(d.joinPath(dataDirectory)); err != nil {
		return err
	}
	if err := localfile.WriteAtomicallyFS(d.fs, path, func(output io.Writer) error { return encodeGeneration(output, generation) }); err != nil {
		return err
	}
	return d.syncDirectory(d.joinPath(generationsDirectory))
}

// encodeGeneration holds the encoding of few groups at a time. Concatenated messages decode as one.
func encodeGeneration(output io.Writer, g *backuppb.Generation) error {
	parts := []*backuppb.Generation{{Number: g.Number, ClusterId: g.ClusterId, TimeUnixMs: g.TimeUnixMs, Failures: g.Failures, Settings: g.Settings}}
	for groups := range slices.Chunk(g.Groups, 1024) {
		parts = append(parts, &backuppb.Generation{Groups: groups})
	}
	hasher, buffered := xxh3.New(), bufio.NewWriter(output) // Flush returns the first error of a write.
	body := io.MultiWriter(hasher, buffered)
	_, _ = io.WriteString(body, generationFileFormatLine)
	for _, part := range parts {
		content, _ := part.MarshalVT() // It has no field that can fail.
		_, _ = body.Write(content)
	}
	_, _ = buffered.Write(api.SumDigest(hasher))
	return buffered.Flush()
}

// selectGeneration returns the requested generation, or else the latest complete
// one, or else the latest. newestNumber is that of the directory's last generation.
// It never passes over a damaged generation file, which may be the latest complete one.
func (d *Directory) selectGeneration(requested *uint64) (selected *backuppb.Generation, newestNumber uint64, err error) {
	numbers, err := d.requireGenerationNumbers()
	if err != nil {
		return nil, 0, err
	}
	newestNumber = numbers[len(numbers)-1]
	if requested != nil {
		if err = d.checkGenerationExists(numbers, *requested); err == nil {
			selected, err = d.readGeneration(*requested)
		}
		return selected, newestNumber, err
	}
	for _, number := range slices.Backward(numbers) {
		generation, err := d.readGeneration(number)
		if err != nil {
			return nil, 0, fmt.Errorf("%w; choose another generation with --generation", err)
		}
		if isComplete(generation) {
			return generation, newestNumber, nil
		}
		if selected == nil {
			selected = generation
		}
	}
	return selected, newestNumber, nil
}

// findCopy returns the generation's copy of a group, or nil.
func findCopy(generation *backuppb.Generation, name string) *backuppb.GroupCopy {
	index, isFound := slices.BinarySearchFunc(generation.GetGroups(), name, func(saved *backuppb.GroupCopy, name string) int {
		return strings.Compare(saved.Status.GetGroup(), name)
	})
	if !isFound {
		return nil
	}
	return generation.Groups[index]
}
