// What `adapter.rs` needs and RocksDB's C interface lacks: table files that end at the boundaries of slices.

#include <rocksdb/options.h>
#include <rocksdb/sst_partitioner.h>

using namespace rocksdb;

// The definition of RocksDB's `db/c.cc`.
struct rocksdb_options_t {
    Options rep;
};

namespace {

using IsSeparated = bool (*)(const char* previous_key, size_t previous_bytes, const char* key, size_t key_bytes);

class SlicePartitioner final : public SstPartitioner {
  public:
    explicit SlicePartitioner(IsSeparated is_separated) : is_separated_(is_separated) {}

    const char* Name() const override { return "SlicePartitioner"; }
    PartitionerResult ShouldPartition(const PartitionerRequest& request) override {
        const Slice &previous = *request.prev_user_key, &key = *request.current_user_key;
        return is_separated_(previous.data(), previous.size(), key.data(), key.size()) ? kRequired : kNotRequired;
    }
    bool CanDoTrivialMove(const Slice&, const Slice&) override { return true; }

  private:
    IsSeparated is_separated_;
};

class SlicePartitionerFactory final : public SstPartitionerFactory {
  public:
    explicit SlicePartitionerFactory(IsSeparated is_separated) : is_separated_(is_separated) {}

    const char* Name() const override { return "SlicePartitionerFactory"; }
    std::unique_ptr<SstPartitioner> CreatePartitioner(const SstPartitioner::Context&) const override {
        return std::make_unique<SlicePartitioner>(is_separated_);
    }

  private:
    IsSeparated is_separated_;
};

}  // namespace

extern "C" void coppicedb_set_partitioner(rocksdb_options_t* options, IsSeparated is_separated) {
    options->rep.sst_partitioner_factory = std::make_shared<SlicePartitionerFactory>(is_separated);
}
