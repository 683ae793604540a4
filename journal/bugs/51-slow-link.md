# Bug 51: behind a slow link, a reflector or a host began its download again for ever

State: fixed

Found by the reviewer of routing, at `8e48481`.

## How it showed

Behind 8 Mbit/s a reflector was sent 39 MB in 40 s, and never got the intent. Behind 256 kbit/s a host was sent 1,445 KB in 45 s, and never got ready.

## Cause

Only a whole message counted as a sign of life, and an image or a snapshot is one message. If it took longer than the silence that ends a session, the receiver hung up and dialled again.

## Fix

A session tells its owner while the bytes of a message keep coming, and hosts and reflectors count that as having heard the sender.
After 2 s of one message a host sets that reflector's report aside until the message ends, so that a slow session cannot keep a dead host up.

## Test

`TestAMessageMayTakeLongerThanTheSilenceThatEndsASession`, which sends each real daemon a message a byte at a time. Without the fix it printed "the reflector hung up after 2.000665763s, while bytes were arriving", and the same of the host.
`TestRaces` in `internal/speaker`, with `slow-link.txt`, has the report and a host that was frozen.

`checks/run slow-link` passed its three scripts, in one run. The reflector served after 6.1 s and 5.9 MB, and the host was ready after 4.0 s and 129 KB.

## Cost

None known.

## Second reading

`slow-link.txt` fails with the host's part of the fix taken out. The test with real daemons passed 20 times with `-race`. Reading found nothing.

## Below 100 kbit/s

Bytes were seen a TLS record at a time, which is up to 16 KB. With `KBIT=48 checks/run host-gets-ready-behind-slow-link`, a host was sent 275 KB in 45 s and never got ready.
The socket under TLS now reports them. That host got ready after 36.6 s and 221 KB, in one run. The test is `TestPartOfARecordIsASignOfLife`.
