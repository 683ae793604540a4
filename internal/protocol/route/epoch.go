package route

// Epoch counts the times that a cluster has gone back to an earlier state. Each
// has its own range of seqs and of tenant ids, above all that the one before can
// have issued. So to a host, going back is one more step forward, and a tenant
// that was lost never shares its id with a new one.
type Epoch uint8

// MaxEpoch is the last for which there is room.
const MaxEpoch Epoch = 63

const (
	seqsPerEpoch    = (MaxSeq + 1) / (Seq(MaxEpoch) + 1) // 29 years at 300 a second
	tenantsPerEpoch = (MaxTenant + 1) / (TenantID(MaxEpoch) + 1)
)

// Epoch returns the epoch in which a seq was issued.
func (s Seq) Epoch() Epoch { return Epoch(s / seqsPerEpoch) }

// Start returns what the epoch's first seq and first tenant id come after.
func (e Epoch) Start() (Seq, TenantID) { return Seq(e) * seqsPerEpoch, TenantID(e) * tenantsPerEpoch }

// RestoredStart is Start for an epoch that a restore begins. It is far into the epoch, past what an override
// would have issued there: 14 years of seqs, and an eighth more of the tenant ids than the three quarters in which its count can jump.
func (e Epoch) RestoredStart() (Seq, TenantID) {
	seq, tenant := e.Start()
	return seq + seqsPerEpoch/2, tenant + tenantsPerEpoch/8*7
}

// LastTenant returns the highest tenant id that the epoch may issue.
func (e Epoch) LastTenant() TenantID { return TenantID(e+1)*tenantsPerEpoch - 1 }
