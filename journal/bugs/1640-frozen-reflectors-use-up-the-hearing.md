# Bug 1640: frozen reflectors use up the time in which a host can show a rollback

State: fixed

Found by a developer, by running the lead U51.

## How it showed

`checks/run late-host-shows-a-rollback`. All servers and reflectors went back to snapshots. The one host that knew was cut off for their first 2 s, and two reflectors froze meanwhile.
The servers gave 33 answers from the older history before they halted, in one run. They gave none with that cut alone, with the frozen reflectors alone, or with both and a cut of 1.5 s.

## Cause

The hosts had 2.5 s, however many reflectors had listened. A host loses up to 0.75 s on each frozen one that it dials.

## Fix

They get a second more for each reflector but one that has not listened. Servers that have just started owe no writes while a reflector is out of touch (D3). A server that had passed the check before, or knows of one that has, gives no more than 2.5 s. A host that is later still is [bug P3](P3-nobody-knows.md).

## Test

`TestHostsGetBackTheTimeThatTheyLoseOnSilentReflectors` fails without the fix. With it the script passed, in one run.

## Cost

If most servers restart while two reflectors of three are down, writes begin after 3.5 s in place of 2.5 s.
