// What `adapter.rs` needs and RocksDB's C interface lacks: reads of one table file, the compaction of one file, and
// compactions that fail without stopping the database. A `char*` result is null or a status text for `rocksdb_free`.

#include <rocksdb/db.h>
#include <rocksdb/listener.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>

#include <cstring>

using namespace rocksdb;

// The definitions of RocksDB's `db/c.cc`.
struct rocksdb_t {
    DB* rep;
};
struct rocksdb_options_t {
    Options rep;
};

struct TableCursor {
    SstFileReader reader;
    ReadOptions read_options;
    std::unique_ptr<Iterator> iterator;
};

namespace {

constexpr size_t READAHEAD_BYTES = 256 << 10;

char* copy_status(const Status& status) { return status.ok() ? nullptr : strdup(status.ToString().c_str()); }

using ReportError = void (*)(const void* context, const char* message);
using ReleaseContext = void (*)(const void* context);

class CorruptionListener final : public EventListener {
  public:
    CorruptionListener(const void* context, ReportError report_error, ReleaseContext release_context)
        : context_(context), report_error_(report_error), release_context_(release_context) {}
    ~CorruptionListener() override { release_context_(context_); }

    // With the status cleared, RocksDB accepts further checkpoints and retries the compaction after a second.
    void OnBackgroundError(BackgroundErrorReason reason, Status* status) override {
        if (reason != BackgroundErrorReason::kCompaction) return;
        // After `NoSpace`, RocksDB refuses compactions until the free space exceeds its reservations, and it never
        // releases that of a moved file. A failed write of the manifest still needs its recovery.
        if (status->IsNoSpace() && status->ToString().find(".sst:") != std::string::npos) *status = Status::OK();
        if (!status->IsCorruption()) return;
        report_error_(context_, status->ToString().c_str());
        *status = Status::OK();
    }

  private:
    const void* context_;
    ReportError report_error_;
    ReleaseContext release_context_;
};

}  // namespace

extern "C" {

void coppicedb_listen_for_corruption(rocksdb_options_t* options, const void* context, ReportError report_error,
                                     ReleaseContext release_context) {
    options->rep.listeners.push_back(std::make_shared<CorruptionListener>(context, report_error, release_context));
    // A table with a discarded block has fewer entries than its properties state.
    options->rep.compaction_verify_record_count = false;
}

char* coppicedb_compact_table(rocksdb_t* database, const char* name, int level) {
    return copy_status(database->rep->CompactFiles(CompactionOptions(), {name}, level));
}

char* coppicedb_open_table(const char* path, bool is_direct, bool is_sequential, TableCursor** output) {
    BlockBasedTableOptions table_options;
    table_options.no_block_cache = true;
    Options options;
    options.use_direct_reads = is_direct;
    options.table_factory.reset(NewBlockBasedTableFactory(table_options));
    std::unique_ptr<TableCursor> cursor(new TableCursor{SstFileReader(options), ReadOptions(), nullptr});
    const Status status = cursor->reader.Open(path);
    if (!status.ok()) return copy_status(status);
    ReadOptions& read_options = cursor->read_options;
    read_options.total_order_seek = true;
    read_options.allow_unprepared_value = true;
    read_options.readahead_size = is_sequential ? READAHEAD_BYTES : 0;
    *output = cursor.release();
    return nullptr;
}

// Seeks `target`, or the next entry if that is null. At the end of the table, `key` is left unchanged.
char* coppicedb_move_table_cursor(TableCursor* cursor, const char* target, size_t target_bytes, const char** key,
                                  size_t* key_bytes, size_t* value_bytes) {
    // An iterator that has failed can repeat that error for a seek to another block.
    if (target != nullptr) cursor->iterator.reset(cursor->reader.NewIterator(cursor->read_options));
    Iterator& iterator = *cursor->iterator;
    if (target == nullptr) {
        iterator.Next();
    } else {
        iterator.Seek(Slice(target, target_bytes));
    }
    if (iterator.Valid()) {
        *key = iterator.key().data();
        *key_bytes = iterator.key().size();
        *value_bytes = iterator.value().size();
    }
    return copy_status(iterator.status());
}

void coppicedb_close_table(TableCursor* cursor) { delete cursor; }
}
