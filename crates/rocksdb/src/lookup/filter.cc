// The hash function of RocksDB's filters, which its C interface lacks. See `filter.rs`.

#include <cstddef>
#include <cstdint>

// The declaration of RocksDB's `util/hash.h`. Stored files depend on the function, so it never changes.
namespace rocksdb {
uint64_t Hash64(const char* data, size_t size_bytes);
}

extern "C" uint64_t coppicedb_hash_filter_key(const char* key, size_t size_bytes) {
    return rocksdb::Hash64(key, size_bytes);
}
