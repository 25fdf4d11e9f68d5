// Forwards the creation, writing, reading and deletion of table files to `adapter.rs`. RocksDB's C interface cannot
// replace the file system. Every other file is passed to `damage/manifest.cc`.

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include <cerrno>
#include <system_error>
#include <utility>

using namespace rocksdb;

// The definition of RocksDB's `db/c.cc`, whose `rocksdb_env_destroy` frees it.
struct rocksdb_env_t {
    Env* rep;
    bool is_default;
};

// Equal to `Callbacks` in `adapter.rs`. An `int` result is zero or an error number.
struct Callbacks {
    bool (*is_table)(const char* path);
    int (*create_file)(const void* files, const char* path, void** writer);
    int (*delete_file)(const void* files, const char* path);
    void (*release_files)(const void* files);
    int (*append_data)(void* writer, const char* data, size_t size_bytes);
    int (*finish_file)(void* writer);
    void (*release_writer)(void* writer);
    int (*open_reader)(const char* path, bool is_direct, const void** reader);
    int (*read_data)(const void* reader, uint64_t offset, char* data, size_t* size_bytes);
    void (*start_readahead)(const void* reader, uint64_t offset, size_t size_bytes);
    void (*release_reader)(const void* reader);
};

// Defined in `damage/manifest.cc`.
std::shared_ptr<FileSystem> create_manifest_file_system(bool should_read_copy);

namespace {

// RocksDB resumes a compaction only after a retryable `NoSpace`.
IOStatus convert_error(int error_number, const std::string& path) {
    if (error_number == 0) return IOStatus::OK();
    // A deferred read is frequent, and nobody reads its message.
    if (error_number == EAGAIN) return IOStatus::IOError();
    const std::string message = std::generic_category().message(error_number);
    if (error_number == ENOENT) return IOStatus::PathNotFound(path, message);
    if (error_number != ENOSPC && error_number != EDQUOT) return IOStatus::IOError(path, message);
    IOStatus status = IOStatus::NoSpace(path, message);
    status.SetRetryable(true);
    return status;
}

class TableWriter final : public FSWritableFile {
  public:
    TableWriter(Callbacks callbacks, void* writer, std::string path)
        : callbacks_(callbacks), writer_(writer), path_(std::move(path)) {}
    ~TableWriter() override { callbacks_.release_writer(writer_); }

    using FSWritableFile::Append;
    IOStatus Append(const Slice& data, const IOOptions&, IODebugContext*) override {
        size_bytes_ += data.size();
        return convert_error(callbacks_.append_data(writer_, data.data(), data.size()), path_);
    }
    // No table is read before it has been synced or closed.
    IOStatus Flush(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
    IOStatus Sync(const IOOptions&, IODebugContext*) override {
        return convert_error(callbacks_.finish_file(writer_), path_);
    }
    IOStatus Close(const IOOptions& options, IODebugContext* context) override { return Sync(options, context); }
    uint64_t GetFileSize(const IOOptions&, IODebugContext*) override { return size_bytes_; }

  private:
    Callbacks callbacks_;
    void* writer_;
    std::string path_;
    uint64_t size_bytes_ = 0;
};

class TableReader final : public FSRandomAccessFile {
  public:
    // `original` is RocksDB's own reader of the file, which knows the alignment that the device needs.
    TableReader(Callbacks callbacks, const void* reader, std::string path, const FSRandomAccessFile& original)
        : callbacks_(callbacks),
          reader_(reader),
          path_(std::move(path)),
          is_direct_(original.use_direct_io()),
          alignment_bytes_(original.GetRequiredBufferAlignment()) {}
    ~TableReader() override { callbacks_.release_reader(reader_); }

    IOStatus Read(uint64_t offset, size_t size_bytes, const IOOptions&, Slice* result, char* data,
                  IODebugContext*) const override {
        const int error_number = size_bytes == 0 ? 0 : callbacks_.read_data(reader_, offset, data, &size_bytes);
        *result = Slice(data, error_number == 0 ? size_bytes : 0);
        // As in RocksDB's own reader, the text tells a failed read from a failed write.
        return error_number == EIO ? convert_error(EIO, "While reading " + path_) : convert_error(error_number, path_);
    }
    IOStatus Prefetch(uint64_t offset, size_t size_bytes, const IOOptions&, IODebugContext*) override {
        callbacks_.start_readahead(reader_, offset, size_bytes);
        return IOStatus::OK();
    }
    bool use_direct_io() const override { return is_direct_; }
    size_t GetRequiredBufferAlignment() const override { return alignment_bytes_; }

  private:
    Callbacks callbacks_;
    const void* reader_;
    std::string path_;
    bool is_direct_;
    size_t alignment_bytes_;
};

class TableFileSystem final : public FileSystemWrapper {
  public:
    TableFileSystem(const std::shared_ptr<FileSystem>& base, Callbacks callbacks, const void* files)
        : FileSystemWrapper(base), callbacks_(callbacks), files_(files) {}
    ~TableFileSystem() override { callbacks_.release_files(files_); }

    const char* Name() const override { return "TableFileSystem"; }
    IOStatus NewWritableFile(const std::string& path, const FileOptions& options, std::unique_ptr<FSWritableFile>* file,
                             IODebugContext* context) override {
        if (!callbacks_.is_table(path.c_str())) return target()->NewWritableFile(path, options, file, context);
        void* writer = nullptr;
        const int error_number = callbacks_.create_file(files_, path.c_str(), &writer);
        if (error_number == 0) *file = std::make_unique<TableWriter>(callbacks_, writer, path);
        return convert_error(error_number, path);
    }
    IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& options,
                                 std::unique_ptr<FSRandomAccessFile>* file, IODebugContext* context) override {
        const IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
        if (!status.ok() || !callbacks_.is_table(path.c_str())) return status;
        const void* reader = nullptr;
        const int error_number = callbacks_.open_reader(path.c_str(), (*file)->use_direct_io(), &reader);
        *file = error_number == 0 ? std::make_unique<TableReader>(callbacks_, reader, path, **file) : nullptr;
        return convert_error(error_number, path);
    }
    IOStatus DeleteFile(const std::string& path, const IOOptions& options, IODebugContext* context) override {
        if (!callbacks_.is_table(path.c_str())) return target()->DeleteFile(path, options, context);
        return convert_error(callbacks_.delete_file(files_, path.c_str()), path);
    }

  private:
    Callbacks callbacks_;
    const void* files_;
};

}  // namespace

extern "C" rocksdb_env_t* coppicedb_create_env(const Callbacks* callbacks, const void* files, bool should_read_copy) {
    const auto base = create_manifest_file_system(should_read_copy);
    const auto file_system = std::make_shared<TableFileSystem>(base, *callbacks, files);
    return new rocksdb_env_t{NewCompositeEnv(file_system).release(), false};
}
