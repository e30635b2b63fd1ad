# A full disk at a side file's rename stopped the node

An independent model tester of storage suspected it from the code, and a test with injected faults confirmed it.

## How it showed

A rename in `side/` can need a new directory block. Two ENOSPC in a row stopped the node with "link 1 side files".

## Cause

The rename is part of a commit, whose failure is fatal. It was repeated only once, and only if the first ballast still existed.

## Fix

It now spends the ballasts and waits for space, as the commit's own writes do. A failed rename changes nothing, so repeating it is safe.

## Cost

The node's commits wait meanwhile, and it hands its leaderships over after 2 s.

## Test

`node.TestFullDiskAtTheRenameOfASideFileOnlyDelaysTheCommit`
