# `--to-region` and `--output-region` silently turned off `kms_key_id`

- ID: 0.3/assumptions-6
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `second_bucket_keeps_the_kms_key_only_on_the_same_server_and_region` in `crates/tierkv/src/cli/options.rs`

## Symptom

The uploads of a backup and an export lacked the key, although the options named the cluster's own region.

## Cause

A KMS key belongs to one region, so any region or endpoint option dropped it.

## Fix

The key is kept if both equal the cluster's. Otherwise `backup` and `export` warn.

## Cost

No option names a key for another region, so that bucket's default encryption applies.
