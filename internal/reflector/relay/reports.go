package relay

import (
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// An encodedReport is one form of a liveness report, with the frames that hosts share.
type encodedReport struct {
	*wire.Verdicts
	form  reportForm
	whole []byte
	// after has the frames for the sessions that were last sent some other report.
	after map[reportName][]byte
}

// A reportForm says how much of a report a session is told (rule 6), and whether its host is the lone helper.
type reportForm struct {
	upOnly      bool // it says who is up, and not who is down
	unreachable bool // but it does say who is unreachable
	loneWord    bool // it has what rests on one helper's word
}

type reportName struct {
	number uint64
	form   reportForm
}

func encodeReport(m *wire.Verdicts, form reportForm) *encodedReport {
	return &encodedReport{Verdicts: m, form: form, whole: wire.Encode(m), after: map[reportName][]byte{}}
}

// frameAfter returns the shortest frame for a session whose last report may be nil.
// A death is then a few bytes, however large the fleet.
func (e *encodedReport) frameAfter(last *encodedReport) []byte {
	if last == nil {
		return e.whole
	}
	name := reportName{last.Number, last.form}
	frame, ok := e.after[name]
	if !ok {
		frame = wire.Encode(e.Since(last.Verdicts))
		if len(frame) >= len(e.whole) {
			frame = e.whole
		}
		e.after[name] = frame
	}
	return frame
}

// reportForms is one report in each of its forms.
type reportForms struct {
	full             *encodedReport
	upOnly           *encodedReport // for a new session
	upAndUnreachable *encodedReport // for a new session that began before the pings failed
}

func formsOf(m *wire.Verdicts, loneWord bool) reportForms {
	upOnly := wire.Verdicts{Sound: m.Sound, Informed: m.Informed, Up: m.Up, Headless: m.Headless, Pinging: m.Pinging, Number: m.Number, Absent: m.Absent}
	withUnreachable := upOnly
	withUnreachable.Unreachable = m.Unreachable
	return reportForms{
		full:             encodeReport(m, reportForm{loneWord: loneWord}),
		upOnly:           encodeReport(&upOnly, reportForm{upOnly: true, loneWord: loneWord}),
		upAndUnreachable: encodeReport(&withUnreachable, reportForm{upOnly: true, unreachable: true, loneWord: loneWord}),
	}
}
