package sizing

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/settings"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	// A host syncs small records, and writes its log in large pieces.
	recordBytes, pieceBytes = 4 << 10, 1 << 20
	// mostPieces bounds the space and the wear that a measurement takes.
	mostPieces = 32
)

// Machine is what Measure found. Times are in microseconds.
type Machine struct {
	Cores     int     `json:"cores"`
	Signature float64 `json:"signature_us"`
	Pairing   float64 `json:"pairing_us"`
	// SlowSync is the time within which 19 of 20 small writes reach the disk.
	SlowSync    float64 `json:"slow_sync_us"`
	WriteBytesS float64 `json:"write_bytes_per_s"`
}

// Measure times one core, and the disk that holds dir. It spends about each on every one of its four tests.
func Measure(dir string, each time.Duration) (m *Machine, err error) {
	file, err := os.CreateTemp(dir, ".measure-*")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	piece := make([]byte, pieceBytes)
	_, _ = rand.Read(piece) // It never fails. Zeros would flatter a disk that compresses.
	write := func(bytes int) func(int) error {
		return func(turn int) error {
			_, err := file.WriteAt(piece[:bytes], int64(turn%mostPieces*bytes))
			return errors.Join(err, file.Sync())
		}
	}
	signer, digest := keys.Standard.NewSigner(keys.NewSecret().Signing), keys.Sum(piece)
	signature := signer.Sign(digest)
	var seats wire.Bits
	seats.Add(0)
	claim := keys.Claim{Roster: keys.Standard.NewRoster([]keys.SeatKey{signer.SeatKey(0)}), Seats: seats, Digest: digest, Sum: signer.SignShare([]int{0}, digest)}

	signatures, errSignature := repeat(each, 1<<20, func(int) error { return holds(keys.Standard.Verify(signer.Public(), digest, signature)) })
	pairings, errPairing := repeat(each, 1<<20, func(int) error { return holds(keys.Standard.Check(claim)) })
	pieces, errPieces := repeat(each, mostPieces, write(pieceBytes))
	syncs, errSyncs := repeat(each, 1000, write(recordBytes))
	return &Machine{
		Cores: runtime.NumCPU(), Signature: mean(signatures), Pairing: mean(pairings),
		SlowSync: syncs[len(syncs)*19/20], WriteBytesS: pieceBytes * 1e6 / mean(pieces),
	}, errors.Join(errSignature, errPairing, errPieces, errSyncs)
}

func holds(valid bool) error {
	if !valid {
		return errors.New("this machine finds a true signature false")
	}
	return nil
}

// repeat returns the microseconds that each turn took, in rising order. There is at least one.
func repeat(period time.Duration, most int, do func(turn int) error) (took []float64, err error) {
	for end := time.Now().Add(period); len(took) == 0 || (err == nil && len(took) < most && time.Now().Before(end)); {
		began := time.Now()
		err = do(len(took))
		took = append(took, float64(time.Since(began))/float64(time.Microsecond))
	}
	slices.Sort(took)
	return took, err
}

func mean(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum / float64(len(values))
}

// ReadMachine reads a Machine as JSON.
func ReadMachine(path string) (*Machine, error) {
	data, err := settings.ReadText(path)
	if err != nil {
		return nil, err
	}
	m := &Machine{}
	if err = json.Unmarshal(data, m); err == nil && min(m.Signature, m.Pairing, m.SlowSync, m.WriteBytesS) <= 0 {
		err = errors.New("a figure is missing, or not positive")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: not a file that `qmesh measure` wrote: %w", path, err)
	}
	return m, nil
}

// Speed is one of the machine's cores in reference cores, by the slower of its two tests.
func (m *Machine) Speed() float64 {
	return min(referenceSignature.Seconds()*1e6/m.Signature, referencePairing.Seconds()*1e6/m.Pairing)
}

// gain returns how much faster than one core the machine does some work, of which a part runs beside the loop.
func (m *Machine) gain(beside, all float64) float64 {
	if m.Cores < 2 || beside == 0 {
		return 1
	}
	return min(all/(all-beside), secondCoreGain)
}

// Slower returns a machine whose core takes so many times as long as the reference one, with a server's disk that takes sync.
func Slower(times float64, sync time.Duration) *Machine {
	return &Machine{
		Cores: 1, Signature: times * float64(referenceSignature.Microseconds()), Pairing: times * float64(referencePairing.Microseconds()),
		SlowSync: float64(sync.Microseconds()), WriteBytesS: 1e8,
	}
}
