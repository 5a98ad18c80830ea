//! Checks that the modules of the crate import in one direction.

use std::fs;
use std::path::{Path, PathBuf};

/// Each module may refer only to earlier ones.
const MODULE_ORDER: &[&str] = &[
    "error",
    "hash",
    "config",
    "statistics",
    "client_activity",
    "local_node",
    "transport",
    "membership",
    "lost_watches",
    "placement",
    "ownership",
    "feed",
    "confirmation",
    "health",
    "clients",
    "parts",
    "status",
    "controller",
    "service",
    "cluster",
];

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

/// Returns the lines of `source` that break the order. `path` is relative to `src/`.
fn find_violations<'a>(path: &str, source: &'a str) -> Vec<&'a str> {
    let module = path.split(['/', '.']).next().unwrap();
    let index = MODULE_ORDER.iter().position(|name| *name == module);
    let allowed = &MODULE_ORDER[..=index.unwrap_or_else(|| panic!("add {module} to MODULE_ORDER"))];
    let depth = path.trim_end_matches("/mod.rs").split('/').count();
    // Items that `lib.rs` exports, groups and relative paths would hide the module, so they are refused too.
    let is_violation = |line: &&str| {
        let code = line.split("//").next().unwrap();
        let mut targets = code.split("crate::").skip(1).map(|rest| {
            rest.split(|next: char| !next.is_alphanumeric() && next != '_').next().unwrap()
        });
        code.contains(&"super::".repeat(depth)) || targets.any(|target| !allowed.contains(&target))
    };
    source.lines().take_while(|line| *line != "mod tests {").filter(is_violation).collect()
}

#[test]
fn modules_import_only_lower_modules() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for file in list_files(&source_directory) {
        let path = file.strip_prefix(&source_directory).unwrap().to_str().unwrap();
        if path != "lib.rs" && !path.ends_with("_tests.rs") {
            let source = fs::read_to_string(&file).unwrap();
            assert_eq!(find_violations(path, &source), [""; 0], "{path} must not import these");
        }
    }
}

#[test]
fn every_form_of_upward_import_is_found() {
    for line in [
        "use crate::ownership::Ownership;",
        "use crate::{hash, ownership};",
        "let worker = crate::Worker::start(crate::hash::SEED);",
        "use super::super::ownership::Ownership;",
    ] {
        assert_eq!(find_violations("membership/view.rs", line), [line]);
    }
    let source = "use crate::transport::Body;\nuse super::member::Member;";
    assert!(find_violations("membership/view.rs", source).is_empty());
}
