# Bug 445: a request that is no good HTTP is refused in plain text

State: fixed

## How it showed

Found by the tester of the clients and connectors. A path with `%zz` got 400, and over 16 KiB of headers got 431, each as plain text. D32 promises a problem document. The status was right, and nothing was done.

## Cause

Go's HTTP server writes those answers itself, before any of Perch's code runs, and has no way to change them.

## Fix

The connections already pass through `callers.Conn` above TLS. That replaces such an answer, which comes in one write, with a problem document.

HTTP/2 is left alone. RFC 9113 has a malformed request's stream reset, and tells the client the limit on headers beforehand. One that ignores the limit gets Go's 431, or loses its connection.

## Test

`TestARequestThatIsNoGoodHTTPGetsAProblemDocument`. Without the fix all five of its requests got plain text.

## Cost

Each write is matched against an anchored pattern. That was not timed.
