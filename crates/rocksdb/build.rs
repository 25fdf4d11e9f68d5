//! Compiles the code that uses RocksDB's C++ interface against the headers of the linked version.

const SOURCE_PATHS: [&str; 6] = [
    "src/compaction/adapter.cc",
    "src/cursor.cc",
    "src/damage/adapter.cc",
    "src/damage/manifest.cc",
    "src/lookup/filter.cc",
    "src/tables/adapter.cc",
];

fn main() {
    let source_directory = std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys sets this variable");
    for path in SOURCE_PATHS {
        println!("cargo::rerun-if-changed={path}");
    }
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        // As in the library, whose class layouts depend on it.
        .define("NDEBUG", "1")
        .flag(format!("-isystem{source_directory}/rocksdb/include"))
        .flags(["-Wconversion", "-Wshadow"])
        .warnings_into_errors(std::env::var_os("CLIPPY_ARGS").is_some())
        .files(SOURCE_PATHS)
        .compile("table_adapter");
}
