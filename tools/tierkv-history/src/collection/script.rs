//! Runs some commands of a request in a Lua script.

use std::ops::Range;

use super::{Action, CollectionKeys, Command};

/// Runs the commands in `ARGV`, each of which ends with `;`, and fails at `!`. It has no space.
pub const SCRIPT_TEXT: &str = "local\treplies,command={},{}\n\
    for\t_,word\tin\tipairs(ARGV)\tdo\n\
        if\tword=='!'\tthen\terror({err='PLANNED'})\n\
        elseif\tword==';'\tthen\treplies[#replies+1],command=redis.pcall(unpack(command)),{}\n\
        else\tcommand[#command+1]=word\tend\n\
    end\n\
    return\treplies";
/// The reply to the repeat of a failed script.
pub(super) const REPEATED_FAILURE: &str = "ERR this request already ran; its script failed";

/// It declares only the key of its first command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScriptPart {
    /// The indexes of its commands in the request.
    pub indexes: Range<usize>,
    /// It raises an error after them, so they must have no effect.
    pub fails: bool,
    pub uses_digest: bool,
}

impl ScriptPart {
    pub(super) fn draw_for_commands(
        keys: &CollectionKeys,
        commands: &[Command],
        draw: &mut impl FnMut(u64) -> u64,
    ) -> Option<Self> {
        let is_allowed = !matches!(commands[0].action, Action::Erase { .. } | Action::Unblock);
        (keys.has_scripts && is_allowed && draw(2) == 0).then(|| {
            let mut indexes = 0..commands.len();
            if draw(2) == 0 {
                indexes.start += draw(indexes.len() as u64) as usize;
                indexes.end -= draw(indexes.len() as u64) as usize;
            }
            Self { indexes, fails: draw(4) == 0, uses_digest: draw(2) == 0 }
        })
    }

    pub(super) fn format_call(&self, keys: &CollectionKeys, commands: &[Command]) -> String {
        let commands = &commands[self.indexes.clone()];
        let digest = keys.script_digest.as_deref().filter(|_| self.uses_digest);
        let (name, script) = digest.map_or(("EVAL", SCRIPT_TEXT), |digest| ("EVALSHA", digest));
        let suffix =
            if commands.iter().all(|command| command.action.is_read()) { "_RO" } else { "" };
        let head = format!("{name}{suffix} {script} 1 {}", keys.format_key(commands[0].key));
        let texts = commands.iter().map(|command| format!(" {} ;", command.format_text(keys)));
        [head].into_iter().chain(texts).chain(self.fails.then(|| " !".into())).collect()
    }
}
