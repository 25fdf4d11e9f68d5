// Reads an iterator's property, which RocksDB's C interface cannot do. See `cursor.rs`.

#include <rocksdb/iterator.h>

#include <string>

// The definition of RocksDB's `db/c.cc`.
struct rocksdb_iterator_t {
    rocksdb::Iterator* rep;
};

// Passes the user key at which `iterator` has stopped to `receive_key`.
extern "C" void coppicedb_read_stop_key(rocksdb_iterator_t* iterator, void* output,
                                        void (*receive_key)(void* output, const char* key, size_t size_bytes)) {
    std::string key;
    if (iterator->rep->GetProperty("rocksdb.iterator.internal-key", &key).ok()) {
        receive_key(output, key.data(), key.size());
    }
}
