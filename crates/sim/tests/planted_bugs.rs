//! Keeps `planted-bugs.toml` in step with the code, without the builds that `scripts/plant-bugs` needs.

use std::{fs, path::Path};

#[test]
fn test_each_search_text_matches_exactly_once() {
    let bugs: toml::Table = include_str!("../planted-bugs.toml").parse().unwrap();
    assert!(!bugs.is_empty());
    let crates_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let count_matches = |bug: &toml::Value| {
        let source = fs::read_to_string(crates_directory.join(bug["file"].as_str().unwrap())).unwrap_or_default();
        source.matches(bug["search"].as_str().unwrap()).count()
    };
    let match_counts = bugs.iter().map(|(name, bug)| (name, count_matches(bug)));
    let stale_bugs: Vec<_> = match_counts.filter(|&(_, match_count)| match_count != 1).collect();
    assert_eq!(stale_bugs, [], "each entry is a name and its match count; update planted-bugs.toml");
}
