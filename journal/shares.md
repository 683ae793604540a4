# How many shares

**Problem.** A host's block is one of 2^N equal shares of every tenant's CIDR, and N is fixed for the
cluster's life. With too few, some hosts have no block. With too many, a block of a small CIDR is smaller
than one address. Either way VMs become exceptions, which every host must hold.

**Method.** `go test ./internal/intent -run '^$' -bench TableSize -benchtime 1x` drives the real state machine:
30 VMs a host, placed at random, in 300 tenants of Zipf sizes. *Aged* is after 30 minutes of the peak, scaled to the
fleet: a third each of starts, moves and stops, on VMs picked uniformly, with markers released after 10 minutes.
*Fed* is the share of those changes that every host had to hear. */16* gives each tenant a /16 (more if it needs it);
*fitted* gives it 16 to 32 addresses for each of its VMs (counting 8 more). One seed. It counts routes, not time.

| Hosts | Shares | /16: fresh | aged | fed | fitted: fresh | aged | fed |
|--:|--:|--:|--:|--:|--:|--:|--:|
| **20** | one route a VM | 600 | 600 | 100% | 600 | 600 | 100% |
| | 16 | 143 | 493 | 54% | 143 | 493 | 54% |
| | 32 | 20 | 412 | 43% | 20 | 412 | 43% |
| | 64 | 20 | 412 | 43% | 20 | 412 | 43% |
| | 256 | 20 | 412 | 43% | 71 | 448 | 50% |
| | 4,096 | 20 | 412 | 43% | 620 | 784 | 100% |
| **4,000** | one route a VM | 120,000 | 120,000 | 100% | 120,000 | 120,000 | 100% |
| | 1,024 | 90,331 | 114,111 | 86% | 90,337 | 114,111 | 86% |
| | 2,048 | 60,513 | 105,527 | 72% | 60,665 | 105,620 | 72% |
| | 4,096 | 4,000 | 88,630 | 45% | 16,376 | 93,626 | 51% |
| | 8,192 | 4,380 | 88,526 | 46% | 30,568 | 98,696 | 57% |
| | 16,384 | 9,814 | 90,070 | 50% | 45,235 | 103,704 | 64% |
| | 65,536 | 38,508 | 100,720 | 66% | 77,080 | 113,912 | 82% |
| **40,000** | one route a VM | 1,200,000 | 1,200,000 | 100% | 1,200,000 | 1,200,000 | 100% |
| | 4,096 | 1,080,806 | 1,176,030 | 94% | 1,080,805 | 1,176,033 | 94% |
| | 32,768 | 262,718 | 949,577 | 57% | 324,822 | 968,647 | 58% |
| | 65,536 | 144,159 | 926,425 | 54% | 269,083 | 959,787 | 55% |
| | 131,072 | 952,592 | 1,165,900 | 91% | 408,763 | 1,004,342 | 62% |

The rows for one route a VM are by definition, not measured, and count no markers.

**Choice.** The smallest power of two that gives every host a share is best, or close to it, in every column:
32 for 20 hosts, 4,096 for 4,000, 65,536 for 40,000. Too few is worse than too many: at 4,000 hosts in /16s, half
as many shares gives 60,513 fresh routes, and twice as many 4,380. So size for the largest fleet expected.
`--share-bits` defaults to 12.

**What this corrects.**

- Blocks shrink a fresh table 30 times, but an aged one by only a quarter: uniform churn sooner or later moves most
  VMs. What lasts is that half of the changes are never fed. So exceptions have to be cheap whatever the shares.
- The default is wrong for a small fleet with small CIDRs. With 20 hosts and 4,096 shares, no fitted CIDR can be
  shared out, and the table is larger than one route a VM. It is also only 784 routes, so the default stays.
- At 40,000 hosts a share of a /16 is one address, and an aged table has over 900,000 routes with any number of shares.
  That fleet needs hosts that hold only the tenants they run, not a better N.
