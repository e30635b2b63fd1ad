# A damaged side file was never repaired near `--max-disk`

Found by an independent model tester of storage.

## How it showed

A node whose imports had reached its cap lost a side file of 64 MiB. Every fetch failed with "64 MiB requested, 53 MiB available above the reserve".

## Cause

The cap counted the missing file, and the fetch reserved its size a second time.

## Fix

The copy of a damaged payload is not charged to the cap while it is written. The file system must still have room for it, above the level `exhausted`.

Removing the damaged file first would need no room. But its intact chunks may be the last ones, which `recover group` uses.

## Cost

An altered file and its copy together exceed `--max-disk` until the replacement. If the file system itself lacks room for both, the repair waits for space.

## Test

`node.TestSideFileIsRepairedAtTheDiskLimit`
