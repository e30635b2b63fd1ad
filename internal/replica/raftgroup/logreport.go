package raftgroup

// A log query and its report may concern a member that a store lacks, so the caller sends them.

// emptyLogTerm is the term of a message whose sender has none. No log starts below it.
const emptyLogTerm = 1

// MakeLogQuery returns a KindLogQuery that is valid until the next envelope, or nil.
func (shared *Shared) MakeLogQuery(groupID, from, to, logTerm, index uint64, context []byte) *Envelope {
	shared.outgoing = Envelope{GroupID: groupID, Kind: KindLogQuery, From: from, To: to, Term: emptyLogTerm, LogTerm: logTerm, Index: index, Context: context}
	if !shared.admitEnvelope(&shared.outgoing, &senderState{id: from}) {
		return nil
	}
	return &shared.outgoing
}

// ReportEmptyLog returns the report of a store that has never held the receiver of query, or nil.
func (shared *Shared) ReportEmptyLog(query *Envelope) *Envelope {
	return shared.addressResponse(query, &Envelope{Kind: KindLogReport, Context: query.Context})
}

// ReportLog returns the report for query, or nil. It is valid until the group's next envelope.
func (g *Group) ReportLog(query *Envelope, encodedDescriptor []byte) *Envelope {
	report, last := g.prepareEnvelope(KindLogReport, query.From), g.log.GetLast()
	report.LogTerm, report.Index, report.Context, report.Snapshot = last.Term, last.Index, query.Context, encodedDescriptor
	if g.leader != nil {
		report.Commit = g.commit
	}
	if !g.shared.admitEnvelope(report, &senderState{id: g.id, term: g.term, commit: g.commit}) {
		return nil
	}
	return report
}
