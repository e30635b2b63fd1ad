package replica

import "iter"

// proposalList is a FIFO that is linked through proposal.next, so an idle replica keeps no array. A proposal is in one list at most.
type proposalList struct{ first, last *proposal }

func (l *proposalList) isEmpty() bool { return l.first == nil }

func (l *proposalList) push(p *proposal) {
	if l.first == nil {
		l.first = p
	} else {
		l.last.next = p
	}
	l.last = p
}

// pop removes the first proposal. It returns nil if there is none.
func (l *proposalList) pop() *proposal {
	p := l.first
	if p != nil {
		if l.first, p.next = p.next, nil; l.first == nil {
			l.last = nil
		}
	}
	return p
}

// all yields the proposals in order. The caller must not remove any meanwhile.
func (l *proposalList) all() iter.Seq[*proposal] {
	return func(yield func(*proposal) bool) {
		for p := l.first; p != nil && yield(p); {
			p = p.next
		}
	}
}

// takeAppends moves the proposals of Appends to a new list.
func (l *proposalList) takeAppends() (appends proposalList) {
	var others proposalList
	for p := l.pop(); p != nil; p = l.pop() {
		if p.isAppend() {
			appends.push(p)
		} else {
			others.push(p)
		}
	}
	*l = others
	return appends
}
