// What `adapter.rs` needs and RocksDB's C interface lacks: a checksum of each table file's keys, the compaction of one
// file, and compactions that fail without stopping the database. A `char*` result is null or a status text for
// `rocksdb_free`.

#include <rocksdb/db.h>
#include <rocksdb/listener.h>
#include <rocksdb/table_properties.h>

#include <cstring>
#include <optional>

using namespace rocksdb;

// The definitions of RocksDB's `db/c.cc`.
struct rocksdb_t {
    DB* rep;
};
struct rocksdb_options_t {
    Options rep;
};

extern "C" uint64_t coppicedb_hash_filter_key(const char* key, size_t size_bytes);

namespace {

char* copy_status(const Status& status) { return status.ok() ? nullptr : strdup(status.ToString().c_str()); }

// Returns whether the error is handled, so that RocksDB accepts further checkpoints and compactions.
using HandleError = bool (*)(const void* context, bool is_compaction, const char* message);
using ReleaseContext = void (*)(const void* context);

class ErrorListener final : public EventListener {
  public:
    ErrorListener(const void* context, HandleError handle_error, ReleaseContext release_context)
        : context_(context), handle_error_(handle_error), release_context_(release_context) {}
    ~ErrorListener() override { release_context_(context_); }

    void OnBackgroundError(BackgroundErrorReason reason, Status* status) override {
        const bool is_compaction = reason == BackgroundErrorReason::kCompaction;
        if (handle_error_(context_, is_compaction, status->ToString().c_str())) *status = Status::OK();
    }

  private:
    const void* context_;
    HandleError handle_error_;
    ReleaseContext release_context_;
};

std::string encode_varint(uint64_t value) {
    std::string encoded;
    for (; value >= 0x80; value >>= 7) encoded.push_back(static_cast<char>(value | 0x80));
    encoded.push_back(static_cast<char>(value));
    return encoded;
}

// Writes `Properties::key_checksum` and `Properties::metadata_checksum` of `table.rs`.
class KeyChecksumCollector final : public TablePropertiesCollector {
  public:
    const char* Name() const override { return "KeyChecksumCollector"; }
    Status AddUserKey(const Slice& key, const Slice& value, EntryType type, SequenceNumber, uint64_t) override {
        if (type == kEntryRangeDeletion) return Status::OK();
        checksum_ += coppicedb_hash_filter_key(key.data(), key.size());
        // The newest version of `METADATA_KEY` comes first.
        if (!metadata_checksum_ && key == "\xff\xff\xff\xff\xff\xff\xff\xff") {
            metadata_checksum_ = type == kEntryPut ? coppicedb_hash_filter_key(value.data(), value.size()) : 0;
        }
        return Status::OK();
    }
    Status Finish(UserCollectedProperties* properties) override {
        (*properties)["coppicedb.key.checksum"] = encode_varint(checksum_);
        if (metadata_checksum_) (*properties)["coppicedb.metadata.checksum"] = encode_varint(*metadata_checksum_);
        return Status::OK();
    }
    UserCollectedProperties GetReadableProperties() const override { return {}; }

  private:
    uint64_t checksum_ = 0;
    std::optional<uint64_t> metadata_checksum_;
};

class KeyChecksumCollectorFactory final : public TablePropertiesCollectorFactory {
  public:
    const char* Name() const override { return "KeyChecksumCollectorFactory"; }
    TablePropertiesCollector* CreateTablePropertiesCollector(Context) override { return new KeyChecksumCollector; }
};

}  // namespace

extern "C" {

void coppicedb_listen_for_corruption(rocksdb_options_t* options, const void* context, HandleError handle_error,
                                     ReleaseContext release_context) {
    options->rep.listeners.push_back(std::make_shared<ErrorListener>(context, handle_error, release_context));
    options->rep.table_properties_collector_factories.push_back(std::make_shared<KeyChecksumCollectorFactory>());
}

char* coppicedb_compact_table(rocksdb_t* database, const char* name, int level) {
    return copy_status(database->rep->CompactFiles(CompactionOptions(), {name}, level));
}
}
