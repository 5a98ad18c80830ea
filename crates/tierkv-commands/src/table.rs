//! The command table. Subcommands, and any stricter role that one needs, belong to the server.

use crate::command::{BLIND, Command, CommandKind, FAST, GROWS, KeyRange, RETURNS_DATA, Role};

macro_rules! define_commands {
    ($($group:literal { $($id:ident $name:literal $arity:literal, $kind:ident, $role:ident, $keys:ident, $flags:expr;)* })*) => {
        /// Identifies a command, and is its index in [`COMMANDS`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum CommandId {
            $($($id,)*)*
        }

        /// Every command that tierkv accepts.
        pub static COMMANDS: [Command; [$($($name,)*)*].len()] = [$($(Command {
            id: CommandId::$id,
            name: $name,
            arity: $arity,
            kind: CommandKind::$kind,
            role: Role::$role,
            keys: KeyRange::$keys,
            flags: $flags,
            group: $group,
        },)*)*];
    };
}

/// `TIERKV UNBLOCK key`. Unlike the other subcommands, it is routed and ordered as a write of its key.
pub(crate) static UNBLOCK_COMMAND: Command = Command {
    id: CommandId::Tierkv,
    name: "tierkv|unblock",
    arity: 3,
    kind: CommandKind::Server,
    role: Role::Write,
    keys: KeyRange::Second,
    flags: BLIND,
    group: "server",
};

// Columns: ID, name, arity, kind, role, keys, flags.
define_commands! {
    "string" {
        Get          "get"           2, Read,   Read,       First, FAST | RETURNS_DATA;
        MGet         "mget"         -2, Read,   Read,       All,   FAST | RETURNS_DATA;
        GetRange     "getrange"      4, Read,   Read,       First, RETURNS_DATA;
        Substr       "substr"        4, Read,   Read,       First, RETURNS_DATA;
        StrLen       "strlen"        2, Read,   Read,       First, FAST;
        Set          "set"          -3, Write,  Write,      First, GROWS;
        SetNx        "setnx"         3, Write,  Write,      First, FAST | GROWS;
        SetEx        "setex"         4, Write,  Write,      First, GROWS | BLIND;
        PSetEx       "psetex"        4, Write,  Write,      First, GROWS | BLIND;
        MSet         "mset"         -3, Write,  Write,      Pairs, GROWS | BLIND;
        MSetNx       "msetnx"       -3, Write,  Write,      Pairs, GROWS;
        GetDel       "getdel"        2, Write,  Write,      First, FAST | RETURNS_DATA;
        GetEx        "getex"        -2, Write,  Write,      First, FAST | RETURNS_DATA;
        GetSet       "getset"        3, Write,  Write,      First, FAST | GROWS | RETURNS_DATA;
        SetRange     "setrange"      4, Write,  Write,      First, GROWS;
        Append       "append"        3, Write,  Write,      First, FAST | GROWS;
        Incr         "incr"          2, Write,  Write,      First, FAST | GROWS;
        Decr         "decr"          2, Write,  Write,      First, FAST | GROWS;
        IncrBy       "incrby"        3, Write,  Write,      First, FAST | GROWS;
        DecrBy       "decrby"        3, Write,  Write,      First, FAST | GROWS;
        IncrByFloat  "incrbyfloat"   3, Write,  Write,      First, FAST | GROWS;
        DelIfEq      "delifeq"       3, Write,  Write,      First, FAST;
    }
    "bitmap" {
        GetBit       "getbit"        3, Read,   Read,       First, FAST;
        BitCount     "bitcount"     -2, Read,   Read,       First, 0;
        BitPos       "bitpos"       -3, Read,   Read,       First, 0;
        BitFieldRo   "bitfield_ro"  -2, Read,   Read,       First, FAST | RETURNS_DATA;
        SetBit       "setbit"        4, Write,  Write,      First, GROWS;
        BitField     "bitfield"     -2, Write,  Write,      First, GROWS;
        BitOp        "bitop"        -4, Write,  Write,      FromSecond, GROWS;
    }
    "hyperloglog" {
        PfCount      "pfcount"      -2, Read,   Read,       All,   0;
        PfAdd        "pfadd"        -2, Write,  Write,      First, FAST | GROWS;
        PfMerge      "pfmerge"      -2, Write,  Write,      All,   GROWS;
    }
    "hash" {
        HGet         "hget"          3, Read,   Read,       First, FAST | RETURNS_DATA;
        HMGet        "hmget"        -3, Read,   Read,       First, FAST | RETURNS_DATA;
        HGetAll      "hgetall"       2, Read,   Read,       First, RETURNS_DATA;
        HKeys        "hkeys"         2, Read,   Read,       First, RETURNS_DATA;
        HVals        "hvals"         2, Read,   Read,       First, RETURNS_DATA;
        HScan        "hscan"        -3, Read,   Read,       First, RETURNS_DATA;
        HRandField   "hrandfield"   -2, Read,   Read,       First, RETURNS_DATA;
        HExists      "hexists"       3, Read,   Read,       First, FAST;
        HLen         "hlen"          2, Read,   Read,       First, FAST;
        HStrLen      "hstrlen"       3, Read,   Read,       First, FAST;
        HTtl         "httl"         -5, Read,   Read,       First, FAST;
        HPTtl        "hpttl"        -5, Read,   Read,       First, FAST;
        HExpireTime  "hexpiretime"  -5, Read,   Read,       First, FAST;
        HPExpireTime "hpexpiretime" -5, Read,   Read,       First, FAST;
        HSet         "hset"         -4, Write,  Write,      First, FAST | GROWS;
        HMSet        "hmset"        -4, Write,  Write,      First, FAST | GROWS;
        HSetNx       "hsetnx"        4, Write,  Write,      First, FAST | GROWS;
        HSetEx       "hsetex"       -6, Write,  Write,      First, FAST | GROWS;
        HDel         "hdel"         -3, Write,  Write,      First, FAST;
        HGetDel      "hgetdel"      -5, Write,  Write,      First, FAST | RETURNS_DATA;
        HGetEx       "hgetex"       -5, Write,  Write,      First, FAST | RETURNS_DATA;
        HIncrBy      "hincrby"       4, Write,  Write,      First, FAST | GROWS;
        HIncrByFloat "hincrbyfloat"  4, Write,  Write,      First, FAST | GROWS;
        HExpire      "hexpire"      -6, Write,  Write,      First, FAST;
        HPExpire     "hpexpire"     -6, Write,  Write,      First, FAST;
        HExpireAt    "hexpireat"    -6, Write,  Write,      First, FAST;
        HPExpireAt   "hpexpireat"   -6, Write,  Write,      First, FAST;
        HPersist     "hpersist"     -5, Write,  Write,      First, FAST;
    }
    "sortedset" {
        ZCard            "zcard"             2, Read,   Read,       First, FAST;
        ZScore           "zscore"            3, Read,   Read,       First, FAST;
        ZMScore          "zmscore"          -3, Read,   Read,       First, FAST;
        ZRank            "zrank"            -3, Read,   Read,       First, FAST;
        ZRevRank         "zrevrank"         -3, Read,   Read,       First, FAST;
        ZCount           "zcount"            4, Read,   Read,       First, FAST;
        ZLexCount        "zlexcount"         4, Read,   Read,       First, FAST;
        ZRange           "zrange"           -4, Read,   Read,       First, RETURNS_DATA;
        ZRevRange        "zrevrange"        -4, Read,   Read,       First, RETURNS_DATA;
        ZRangeByScore    "zrangebyscore"    -4, Read,   Read,       First, RETURNS_DATA;
        ZRevRangeByScore "zrevrangebyscore" -4, Read,   Read,       First, RETURNS_DATA;
        ZRangeByLex      "zrangebylex"      -4, Read,   Read,       First, RETURNS_DATA;
        ZRevRangeByLex   "zrevrangebylex"   -4, Read,   Read,       First, RETURNS_DATA;
        ZRandMember      "zrandmember"      -2, Read,   Read,       First, RETURNS_DATA;
        ZScan            "zscan"            -3, Read,   Read,       First, RETURNS_DATA;
        ZUnion           "zunion"           -3, Read,   Read,       Counted, RETURNS_DATA;
        ZInter           "zinter"           -3, Read,   Read,       Counted, RETURNS_DATA;
        ZDiff            "zdiff"            -3, Read,   Read,       Counted, RETURNS_DATA;
        ZInterCard       "zintercard"       -3, Read,   Read,       Counted, 0;
        ZAdd             "zadd"             -4, Write,  Write,      First, FAST | GROWS;
        ZIncrBy          "zincrby"           4, Write,  Write,      First, FAST | GROWS;
        ZRem             "zrem"             -3, Write,  Write,      First, FAST;
        ZRemRangeByRank  "zremrangebyrank"   4, Write,  Write,      First, 0;
        ZRemRangeByScore "zremrangebyscore"  4, Write,  Write,      First, 0;
        ZRemRangeByLex   "zremrangebylex"    4, Write,  Write,      First, 0;
        ZPopMin          "zpopmin"          -2, Write,  Write,      First, FAST | RETURNS_DATA;
        ZPopMax          "zpopmax"          -2, Write,  Write,      First, FAST | RETURNS_DATA;
        ZMPop            "zmpop"            -4, Write,  Write,      Counted, RETURNS_DATA;
        ZRangeStore      "zrangestore"      -5, Write,  Write,      FirstTwo, GROWS;
        ZUnionStore      "zunionstore"      -4, Write,  Write,      FirstAndCounted, GROWS;
        ZInterStore      "zinterstore"      -4, Write,  Write,      FirstAndCounted, GROWS;
        ZDiffStore       "zdiffstore"       -4, Write,  Write,      FirstAndCounted, GROWS;
    }
    "set" {
        SCard        "scard"         2, Read,   Read,       First, FAST;
        SIsMember    "sismember"     3, Read,   Read,       First, FAST;
        SMIsMember   "smismember"   -3, Read,   Read,       First, FAST;
        SMembers     "smembers"      2, Read,   Read,       First, RETURNS_DATA;
        SRandMember  "srandmember"  -2, Read,   Read,       First, RETURNS_DATA;
        SScan        "sscan"        -3, Read,   Read,       First, RETURNS_DATA;
        SUnion       "sunion"       -2, Read,   Read,       All,   RETURNS_DATA;
        SInter       "sinter"       -2, Read,   Read,       All,   RETURNS_DATA;
        SDiff        "sdiff"        -2, Read,   Read,       All,   RETURNS_DATA;
        SInterCard   "sintercard"   -3, Read,   Read,       Counted, 0;
        SAdd         "sadd"         -3, Write,  Write,      First, FAST | GROWS;
        SRem         "srem"         -3, Write,  Write,      First, FAST;
        SPop         "spop"         -2, Write,  Write,      First, FAST | RETURNS_DATA;
        SMove        "smove"         4, Write,  Write,      FirstTwo, FAST;
        SUnionStore  "sunionstore"  -3, Write,  Write,      All,   GROWS;
        SInterStore  "sinterstore"  -3, Write,  Write,      All,   GROWS;
        SDiffStore   "sdiffstore"   -3, Write,  Write,      All,   GROWS;
    }
    "list" {
        LLen         "llen"          2, Read,   Read,       First, FAST;
        LIndex       "lindex"        3, Read,   Read,       First, RETURNS_DATA;
        LRange       "lrange"        4, Read,   Read,       First, RETURNS_DATA;
        LPos         "lpos"         -3, Read,   Read,       First, RETURNS_DATA;
        LPush        "lpush"        -3, Write,  Write,      First, FAST | GROWS;
        RPush        "rpush"        -3, Write,  Write,      First, FAST | GROWS;
        LPushX       "lpushx"       -3, Write,  Write,      First, FAST | GROWS;
        RPushX       "rpushx"       -3, Write,  Write,      First, FAST | GROWS;
        LInsert      "linsert"       5, Write,  Write,      First, GROWS;
        LSet         "lset"          4, Write,  Write,      First, GROWS;
        LRem         "lrem"          4, Write,  Write,      First, 0;
        LTrim        "ltrim"         4, Write,  Write,      First, 0;
        LPop         "lpop"         -2, Write,  Write,      First, FAST | RETURNS_DATA;
        RPop         "rpop"         -2, Write,  Write,      First, FAST | RETURNS_DATA;
        LMPop        "lmpop"        -4, Write,  Write,      Counted, RETURNS_DATA;
        LMove        "lmove"         5, Write,  Write,      FirstTwo, GROWS | RETURNS_DATA;
        RPopLPush    "rpoplpush"     3, Write,  Write,      FirstTwo, GROWS | RETURNS_DATA;
    }
    "keyspace" {
        Exists       "exists"       -2, Read,   Read,       All,   FAST;
        Touch        "touch"        -2, Read,   Read,       All,   FAST;
        Type         "type"          2, Read,   Read,       First, FAST;
        Ttl          "ttl"           2, Read,   Read,       First, FAST;
        PTtl         "pttl"          2, Read,   Read,       First, FAST;
        ExpireTime   "expiretime"    2, Read,   Read,       First, FAST;
        PExpireTime  "pexpiretime"   2, Read,   Read,       First, FAST;
        Del          "del"          -2, Write,  Write,      All,   0;
        Unlink       "unlink"       -2, Write,  Write,      All,   FAST;
        Expire       "expire"       -3, Write,  Write,      First, FAST;
        PExpire      "pexpire"      -3, Write,  Write,      First, FAST;
        ExpireAt     "expireat"     -3, Write,  Write,      First, FAST;
        PExpireAt    "pexpireat"    -3, Write,  Write,      First, FAST;
        Persist      "persist"       2, Write,  Write,      First, FAST;
        Rename       "rename"        3, Write,  Write,      FirstTwo, 0;
        RenameNx     "renamenx"      3, Write,  Write,      FirstTwo, FAST;
        Copy         "copy"         -3, Write,  Write,      FirstTwo, GROWS;
        Scan         "scan"         -2, Server, Read,       None,  0;
        Keys         "keys"          2, Server, Read,       None,  0;
        DbSize       "dbsize"        1, Server, Read,       None,  FAST;
        FlushAll     "flushall"     -1, Server, Admin,      None,  0;
        FlushDb      "flushdb"      -1, Server, Admin,      None,  0;
        Once         "once"         -3, Server, Write,      First, 0;
        Erase        "erase"        -2, Server, Write,      All,   BLIND;
        Erasure      "erasure"      -3, Server, Read,       First, 0;
        Import       "import"       -4, Server, Write,      First, GROWS;
    }
    "scripting" {
        Eval         "eval"         -3, Server, Write,      Script, GROWS;
        EvalSha      "evalsha"      -3, Server, Write,      Script, GROWS;
        EvalRo       "eval_ro"      -3, Server, Read,       Script, 0;
        EvalShaRo    "evalsha_ro"   -3, Server, Read,       Script, 0;
        Script       "script"       -2, Server, Connection, None,  0;
    }
    "transaction" {
        Multi        "multi"         1, Server, Connection, None,  FAST;
        Exec         "exec"          1, Server, Connection, None,  0;
        Discard      "discard"       1, Server, Connection, None,  FAST;
        Prefetch     "prefetch"     -2, Server, Read,       All,   FAST;
        Watch        "watch"        -2, Server, Read,       All,   FAST;
        Unwatch      "unwatch"       1, Server, Connection, None,  FAST;
    }
    "connection" {
        Hello        "hello"        -1, Server, Anonymous,  None,  FAST;
        Auth         "auth"         -2, Server, Anonymous,  None,  FAST;
        Quit         "quit"         -1, Server, Anonymous,  None,  FAST;
        Reset        "reset"         1, Server, Anonymous,  None,  FAST;
        Ping         "ping"         -1, Server, Connection, None,  FAST;
        Echo         "echo"          2, Server, Connection, None,  FAST;
        Select       "select"        2, Server, Connection, None,  FAST;
        ReadOnly     "readonly"      1, Server, Connection, None,  FAST;
        ReadWrite    "readwrite"     1, Server, Connection, None,  FAST;
        Asking       "asking"        1, Server, Connection, None,  FAST;
        Wait         "wait"          3, Server, Connection, None,  0;
        WaitAof      "waitaof"       4, Server, Connection, None,  0;
        Client       "client"       -2, Server, Connection, None,  0;
        Command      "command"      -1, Server, Connection, None,  0;
    }
    "server" {
        Acl          "acl"          -2, Server, Connection, None,  0;
        Config       "config"       -2, Server, Connection, None,  0;
        Info         "info"         -1, Server, Connection, None,  0;
        SlowLog      "slowlog"      -2, Server, Admin,      None,  0;
        Time         "time"          1, Server, Connection, None,  FAST;
        Cluster      "cluster"      -2, Server, Connection, None,  0;
        Tierkv       "tierkv"       -2, Server, Connection, None,  0;
    }
}
