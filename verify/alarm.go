package verify

import (
	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
)

// Alarm is what a proof or a twin alarm shows about a host.
type Alarm struct {
	Host string `json:"host"`
	// Key is the key that signed, in hex.
	Key string `json:"key"`
	// Guilty is true for a proof. A twin alarm convicts nobody.
	Guilty bool `json:"guilty"`
	// Current is false if the newest manifest held has replaced or revoked the key.
	Current     bool   `json:"current"`
	Offence     string `json:"offence"`
	Explanation string `json:"explanation"`

	evidence keys.Hash
}

// Repeats reports whether two alarms rest on the same evidence.
func (a *Alarm) Repeats(other *Alarm) bool { return a.evidence == other.evidence }

// Proof checks the evidence of a proof. A proof never expires.
func (n *Network) Proof(evidence []byte) (*Alarm, error) {
	p, err := proof.Decode(evidence)
	if err != nil {
		return nil, verdict("the proof", err)
	}
	finding, err := proof.Verify(n.chain, p)
	if err != nil {
		return nil, verdict("the proof", err)
	}
	host := n.chain.Latest().Hosts[finding.Host]
	return &Alarm{
		Host: host.Name, Key: finding.Key.String(), Guilty: true, Current: host.Key == finding.Key && !host.Retired,
		Offence: proof.Name(p.Kind), Explanation: proof.Explain(n.chain, finding), evidence: keys.Sum(evidence),
	}, nil
}

// Twin checks the evidence of a twin alarm.
func (n *Network) Twin(evidence []byte) (*Alarm, error) {
	twin, err := incarnation.VerifyTwin(n.chain, evidence)
	if err != nil {
		return nil, verdict("the twin alarm", err)
	}
	host := n.chain.Latest().Hosts[twin.Host]
	return &Alarm{
		Host: host.Name, Key: twin.Key.String(), Current: host.Key == twin.Key && !host.Retired,
		Offence: "twin", Explanation: twin.Explain(n.chain), evidence: keys.Sum(evidence),
	}, nil
}

// Explain says in plain words what the alarm shows, and what follows from it.
func (a *Alarm) Explain() string {
	text := "TWIN ALARM. " + a.Explanation + "\n"
	if a.Guilty {
		text = "PROOF of " + a.Offence + ". " + a.Explanation + "\nIt rests on that key's own signatures, which no honest host makes, and it never expires.\n"
	}
	if !a.Current {
		text += "The operator has since replaced or revoked that key. This says nothing about a new one.\n"
	}
	return text
}
