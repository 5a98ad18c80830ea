//! The keys and commands that a user with `read_prefixes`, `write_prefixes` or `allow_erase` may use.
//! See `journal/access-rules.md`.

use prost::Message;
use tierkv_commands::{Arguments, Command, CommandId, KeyAccess};
use tierkv_engine::Engine;
use tierkv_format::KeyPrefixes;

use super::prefix_set::PrefixSet;

/// The form in which a forwarded script or scan carries its user's rights. An absent list allows all keys.
#[derive(Clone, PartialEq, Message)]
pub(super) struct RightsDefinition {
    #[prost(message, optional, tag = 1)]
    pub read_prefixes: Option<KeyPrefixes>,
    #[prost(message, optional, tag = 2)]
    pub write_prefixes: Option<KeyPrefixes>,
    #[prost(bool, tag = 3)]
    pub denies_erase: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct KeyRights {
    read_prefixes: Option<PrefixSet>,
    write_prefixes: Option<PrefixSet>,
    denies_erase: bool,
    encoded: Box<[u8]>,
}

#[derive(Clone, Copy)]
pub(crate) enum Denial<'a> {
    Command,
    Key(&'a [u8]),
    Erase(&'a [u8]),
}

impl<'a> Denial<'a> {
    /// Returns the error reply.
    pub fn get_message(self) -> &'static str {
        match self {
            Self::Command => {
                "NOPERM this command needs a user without read_prefixes and write_prefixes"
            }
            Self::Key(_) => "NOPERM No permissions to access a key",
            Self::Erase(_) => "NOPERM ERASE, and a delete under erase_prefixes, need allow_erase",
        }
    }

    pub fn get_key(self) -> Option<&'a [u8]> {
        match self {
            Self::Command => None,
            Self::Key(key) | Self::Erase(key) => Some(key),
        }
    }
}

/// Returns the keys that a command erases.
pub(crate) fn list_erased_keys<'a>(
    command: &Command,
    arguments: Arguments<'a>,
    engine: &Engine,
) -> impl Iterator<Item = &'a [u8]> {
    let is_erase = command.id == CommandId::Erase;
    let may_erase = is_erase || matches!(command.id, CommandId::Del | CommandId::Unlink);
    let keys = arguments.skip(if may_erase { 1 } else { arguments.len() });
    keys.iter().filter(move |key| is_erase || engine.has_erase_prefix(key))
}

impl KeyRights {
    /// Returns `None` if `definition` restricts nothing.
    pub(super) fn new(definition: &RightsDefinition) -> Option<Self> {
        let create_set =
            |list: &Option<KeyPrefixes>| list.as_ref().map(|list| PrefixSet::new(&list.prefixes));
        (*definition != RightsDefinition::default()).then(|| Self {
            read_prefixes: create_set(&definition.read_prefixes),
            write_prefixes: create_set(&definition.write_prefixes),
            denies_erase: definition.denies_erase,
            encoded: definition.encode_to_vec().into(),
        })
    }

    /// Reverses [`Self::get_encoded`]. Empty bytes restrict nothing, and malformed ones allow no key.
    #[inline]
    pub fn decode_rights(bytes: &[u8]) -> Option<Self> {
        let deny_all = |_| RightsDefinition {
            read_prefixes: Some(KeyPrefixes::default()),
            write_prefixes: Some(KeyPrefixes::default()),
            denies_erase: true,
        };
        let bytes = Some(bytes).filter(|bytes| !bytes.is_empty())?;
        Self::new(&RightsDefinition::decode(bytes).unwrap_or_else(deny_all))
    }

    pub fn get_encoded(&self) -> &[u8] {
        &self.encoded
    }

    pub fn list_write_prefixes(&self) -> Option<Vec<&[u8]>> {
        self.write_prefixes.as_ref().map(PrefixSet::list_prefixes)
    }

    pub fn has_read_prefixes(&self) -> bool {
        self.read_prefixes.is_some()
    }

    #[inline]
    pub fn may_read(&self, key: &[u8]) -> bool {
        self.read_prefixes.as_ref().is_none_or(|prefixes| prefixes.matches_key(key))
    }

    fn may_write(&self, key: &[u8]) -> bool {
        self.write_prefixes.as_ref().is_none_or(|prefixes| prefixes.matches_key(key))
    }

    fn allows_access(&self, key: &[u8], access: KeyAccess) -> bool {
        match access {
            KeyAccess::Read => self.may_read(key),
            KeyAccess::Write => self.may_write(key),
            KeyAccess::ReadAndWrite => self.may_read(key) && self.may_write(key),
            KeyAccess::ReadOrWrite => self.may_read(key) || self.may_write(key),
        }
    }

    /// Checks a command of a client or of a script. The caller checks the role.
    pub fn check_command<'a>(
        &self,
        command: &Command,
        arguments: Arguments<'a>,
        engine: &Engine,
    ) -> Result<(), Denial<'a>> {
        let Some([mut access, other_access]) = command.get_key_access(arguments) else {
            let has_prefixes = self.read_prefixes.is_some() || self.write_prefixes.is_some();
            let is_allowed = !has_prefixes || self.allows_keyless_command(command.id, arguments);
            return is_allowed.then_some(()).ok_or(Denial::Command);
        };
        for key in command.get_keys(arguments) {
            if !self.allows_access(key, std::mem::replace(&mut access, other_access)) {
                return Err(Denial::Key(key));
            }
        }
        match self.denies_erase.then(|| list_erased_keys(command, arguments, engine).next()) {
            Some(Some(key)) => Err(Denial::Erase(key)),
            _ => Ok(()),
        }
    }

    /// Lists what can neither show nor change another team's data. A new command or subcommand is denied.
    fn allows_keyless_command(&self, id: CommandId, arguments: Arguments<'_>) -> bool {
        use CommandId::*;
        let get_argument = |index| arguments.iter().nth(index).unwrap_or_default();
        let has_keyword = |index, keywords: &str| {
            let argument = get_argument(index);
            keywords.split(' ').any(|keyword| argument.eq_ignore_ascii_case(keyword.as_bytes()))
        };
        match id {
            Hello | Auth | Quit | Reset | Ping | Echo | Select | ReadOnly | ReadWrite | Asking
            | Wait | WaitAof | Time | Command | Info | Multi | Exec | Discard | Unwatch => true,
            // Their results hold only readable keys.
            Scan | Keys | DbSize => true,
            Acl => has_keyword(1, "whoami writeprefixes"),
            Cluster => has_keyword(1, "slots shards nodes info myid keyslot"),
            Config => has_keyword(1, "get"),
            Script => has_keyword(1, "load exists kill"),
            Client => has_keyword(
                1,
                "id getname setname setinfo info maint_notifications readtimeout routing tracking caching",
            ),
            Tierkv if has_keyword(1, "warm") => self.may_read(get_argument(3)),
            // `tierkv import` needs these for its `IMPORT` commands.
            Tierkv if has_keyword(1, "ingest") => has_keyword(2, "clock track untrack"),
            Tierkv => has_keyword(1, "status generation"),
            _ => false,
        }
    }
}
