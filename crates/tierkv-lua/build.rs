//! Compiles the unchanged sources of Lua 5.1 with `src/string_hash.h`.

use std::env;

fn main() {
    println!("cargo::rerun-if-changed=src/string_hash.h");
    // `lua_src` has no parameter for flags. The compiler runs in this crate's directory.
    let flags = env::var("CFLAGS").unwrap_or_default() + " -Isrc -DLUA_USER_H=<string_hash.h>";
    // SAFETY: this process has no other thread.
    unsafe { env::set_var("CFLAGS", flags) };
    let artifacts = lua_src::Build::new().build(lua_src::Lua51);
    println!("cargo::rustc-link-search=native={}", artifacts.lib_dir().display());
    for name in artifacts.libs() {
        // `mlua-sys` follows this crate in the order of linking, and also refers to the library.
        println!("cargo::rustc-link-lib=static:+whole-archive={name}");
    }
}
