package history

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"example.com/catena"
)

// Every error of Check matches one or more of these.
var (
	ErrNotOnce         = errors.New("a request ID did not have exactly one outcome and effect")
	ErrNotConserved    = errors.New("the accounts do not sum to zero")
	ErrNotLinearizable = errors.New("the history is not linearizable")
	ErrUndecided       = errors.New("the history could not be checked")
)

// Check returns nil only if it has shown that the history keeps the contract.
func (p *Partition) Check(timeout time.Duration) error {
	operations, err := p.operations()
	if err == nil {
		switch porcupine.CheckOperationsTimeout(model, operations, timeout) {
		case porcupine.Ok:
		case porcupine.Illegal:
			err = ErrNotLinearizable
		default:
			err = fmt.Errorf("%w: no answer in %v", ErrUndecided, timeout)
		}
		err = errors.Join(err, p.checkEffects())
	}
	if err = errors.Join(err, p.checkConservation()); err != nil {
		return fmt.Errorf("partition %s: %w", p.Name, err)
	}
	return nil
}

// Visualize writes a web page that shows how far the history can be linearized.
func (p *Partition) Visualize(w io.Writer, timeout time.Duration) error {
	operations, _ := p.operations()
	_, info := porcupine.CheckOperationsVerbose(model, operations, timeout)
	return porcupine.Visualize(model, info, w)
}

func (p *Partition) reads() []Read { return append(slices.Clip(p.Reads), p.Last) }

func (p *Partition) operations() (operations []porcupine.Operation, err error) {
	for _, r := range p.Requests {
		result, span, problem := r.collapse()
		if problem != nil {
			err = errors.Join(err, fmt.Errorf("ID %s: %w: %+v", r.ID, problem, r.Attempts))
		} else if !result.cancelled() {
			operations = append(operations, porcupine.Operation{Input: r.Write, Output: result, Call: int64(span.Start), Return: int64(span.End)})
		}
	}
	for _, r := range p.reads() {
		operations = append(operations, porcupine.Operation{ClientId: 1, Input: r, Call: int64(r.Start), Return: int64(r.End)})
	}
	return operations, err
}

// collapse returns the ID's one result, and the span in which it took effect:
// from the first call that may have delivered the body to the first final answer.
func (r *Request) collapse() (result Result, span Call, err error) {
	span = Call{Start: math.MaxInt64, End: math.MaxInt64}
	firsts := 0
	for _, a := range r.Attempts {
		switch {
		case a.Result.Final():
			if result.Final() && a.Result != result {
				return result, span, fmt.Errorf("%w: the answers differ", ErrNotOnce)
			}
			result, span.End = a.Result, min(span.End, a.End)
			if !a.Replay && !a.Resolve {
				firsts++
			}
		case a.Result.Outcome == catena.Retryable || a.Result.Outcome == catena.Conflict:
			continue
		case a.Result.Outcome != catena.Unknown:
			return result, span, fmt.Errorf("%w: a valid request was %v", ErrNotOnce, a.Result.Outcome)
		}
		if !a.Resolve {
			span.Start = min(span.Start, a.Start)
		}
	}
	switch {
	case !result.Final():
		err = fmt.Errorf("%w: the ID was never settled", ErrUndecided)
	case firsts > 1:
		err = fmt.Errorf("%w: %d answers claim not to be replays", ErrNotOnce, firsts)
	case !result.cancelled() && span.Start > span.End:
		err = fmt.Errorf("%w: it ran after the client reported that nothing happened", ErrNotOnce)
	}
	return result, span, err
}

func (p *Partition) checkEffects() error {
	applied := int64(0)
	for _, r := range p.Requests {
		if result, _, _ := r.collapse(); result.Outcome == catena.Applied {
			applied++
		}
	}
	if got := p.Last.Cells[Applied].N; got != applied {
		return fmt.Errorf("%w: %d IDs were applied, but the partition counts %d", ErrNotOnce, applied, got)
	}
	return nil
}

func (p *Partition) checkConservation() error {
	for _, r := range p.reads() {
		sum := int64(0)
		for _, c := range r.Cells[:Accounts] {
			sum += c.N
		}
		if sum != 0 && !slices.Contains(r.Asked[:Accounts], false) {
			return fmt.Errorf("%w: %+v", ErrNotConserved, r)
		}
	}
	return nil
}
