//! Compiles the adapter of RocksDB's file system interface against the headers of the linked version.

const ADAPTER_PATH: &str = "src/tables/adapter.cc";

fn main() {
    let source_directory = std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys sets this variable");
    println!("cargo::rerun-if-changed={ADAPTER_PATH}");
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        // As in the library, whose class layouts depend on it.
        .define("NDEBUG", "1")
        .flag(format!("-isystem{source_directory}/rocksdb/include"))
        .flags(["-Wconversion", "-Wshadow"])
        .warnings_into_errors(std::env::var_os("CLIPPY_ARGS").is_some())
        .file(ADAPTER_PATH)
        .compile("table_adapter");
}
