// Writes each of RocksDB's manifests twice, and reads either of the two files. See `manifest.rs`.
//
// Invariant: RocksDB learns of a record's sync only once both files have it.

#include <rocksdb/file_system.h>

#include <string_view>
#include <utility>

using namespace rocksdb;

namespace {

// Equal to `COPY_SUFFIX` in `manifest.rs`. RocksDB ignores a file with such a name.
constexpr char kCopySuffix[] = ".copy";

bool is_manifest(std::string_view path) {
    return path.substr(path.rfind('/') + 1).starts_with("MANIFEST-") && !path.ends_with(kCopySuffix);
}

class MirroredWriter final : public FSWritableFile {
  public:
    MirroredWriter(std::unique_ptr<FSWritableFile> original, std::unique_ptr<FSWritableFile> copy)
        : files_{std::move(original), std::move(copy)} {}

    using FSWritableFile::Append;
    IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* context) override {
        return change_files([&](FSWritableFile& file) { return file.Append(data, options, context); });
    }
    IOStatus Flush(const IOOptions& options, IODebugContext* context) override {
        return change_files([&](FSWritableFile& file) { return file.Flush(options, context); });
    }
    IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
        return change_files([&](FSWritableFile& file) { return file.Sync(options, context); });
    }
    IOStatus Close(const IOOptions& options, IODebugContext* context) override {
        return change_files([&](FSWritableFile& file) { return file.Close(options, context); });
    }
    uint64_t GetFileSize(const IOOptions& options, IODebugContext* context) override {
        return files_[0]->GetFileSize(options, context);
    }
    void SetPreallocationBlockSize(size_t size_bytes) override {
        for (auto& file : files_) file->SetPreallocationBlockSize(size_bytes);
    }
    void PrepareWrite(size_t offset, size_t size_bytes, const IOOptions& options, IODebugContext* context) override {
        for (auto& file : files_) file->PrepareWrite(offset, size_bytes, options, context);
    }

  private:
    template <typename Change>
    IOStatus change_files(Change change) {
        const IOStatus status = change(*files_[0]);
        return status.ok() ? change(*files_[1]) : status;
    }

    std::unique_ptr<FSWritableFile> files_[2];
};

class ManifestFileSystem final : public FileSystemWrapper {
  public:
    explicit ManifestFileSystem(bool should_read_copy)
        : FileSystemWrapper(FileSystem::Default()), should_read_copy_(should_read_copy) {}

    const char* Name() const override { return "ManifestFileSystem"; }
    IOStatus NewWritableFile(const std::string& path, const FileOptions& options, std::unique_ptr<FSWritableFile>* file,
                             IODebugContext* context) override {
        IOStatus status = target()->NewWritableFile(path, options, file, context);
        if (!status.ok() || !is_manifest(path)) return status;
        std::unique_ptr<FSWritableFile> copy;
        status = target()->NewWritableFile(path + kCopySuffix, options, &copy, context);
        *file = status.ok() ? std::make_unique<MirroredWriter>(std::move(*file), std::move(copy)) : nullptr;
        return status;
    }
    IOStatus NewSequentialFile(const std::string& path, const FileOptions& options,
                               std::unique_ptr<FSSequentialFile>* file, IODebugContext* context) override {
        const bool is_redirected = should_read_copy_ && is_manifest(path);
        return target()->NewSequentialFile(is_redirected ? path + kCopySuffix : path, options, file, context);
    }
    IOStatus DeleteFile(const std::string& path, const IOOptions& options, IODebugContext* context) override {
        // An earlier release has written no copy.
        if (is_manifest(path)) target()->DeleteFile(path + kCopySuffix, options, context).PermitUncheckedError();
        return target()->DeleteFile(path, options, context);
    }

  private:
    bool should_read_copy_;
};

}  // namespace

std::shared_ptr<FileSystem> create_manifest_file_system(bool should_read_copy) {
    return std::make_shared<ManifestFileSystem>(should_read_copy);
}
