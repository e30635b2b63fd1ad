# One keyed call appended twice

- **Found by** an independent model tester of clients and connectors.
- **Showed:** the leader was killed before it answered `append --key`. While the client was paused, 1,100 producers appended 286,000 keys. The retry saved the record again and exited with 0.
- **Cause:** a keyed retry always renewed its `min_offset`, because the key would find the earlier attempt. A key is evicted after 250,000 newer ones. Uploads had the same mistake.
- **Fix:** a doubtful call keeps its `min_offset`. After `producer_expired` it continues only if fewer than 200,000 offsets and 6 days have passed, and otherwise fails as `unknown`. Imports have only the time limit, because no append evicts their keys.
- **Cost:** a keyed call needs a recent offset, and so one status read after 10 idle seconds.
- **Test:** `TestAppend/ExpiredKey` in `client`. It does not cover the time limit.
