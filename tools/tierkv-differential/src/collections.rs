//! The templates and comparisons of the commands of sorted sets, sets and lists.

use tierkv_commands::CommandId::{self, *};
use tierkv_commands::{format_score, parse_score};

use crate::Reply;
use crate::generator::{Comparison, Request};

/// Returns the arguments after the first key, as placeholders and literals. `|` separates
/// alternatives, and `numkeys` adds keys and their count.
pub(crate) fn get_template(id: CommandId) -> &'static str {
    match id {
        ZScore | SIsMember => "member",
        ZMScore | ZRem | SMIsMember | SRem | LPushX | RPushX => "members",
        SAdd | LPush | RPush => "new_members",
        ZRank | ZRevRank => "member | member WITHSCORE",
        ZCount | ZRemRangeByScore => "bound bound",
        ZLexCount | ZRemRangeByLex => "member_bound member_bound",
        ZRevRange => "index index options",
        ZRangeByScore | ZRevRangeByScore => "bound bound options",
        ZRangeByLex | ZRevRangeByLex => "member_bound member_bound options",
        ZRange => {
            "0 -1 WITHSCORES | index index options | bound bound BYSCORE options \
             | member_bound member_bound BYLEX options"
        }
        ZRangeStore => {
            "key index index options | key bound bound BYSCORE options \
             | key member_bound member_bound BYLEX options"
        }
        ZRandMember => "| count | count WITHSCORES",
        SRandMember | SPop | ZPopMin | ZPopMax | LPop | RPop => "| count",
        ZScan | SScan => "0 COUNT 100000 options",
        ZUnion | ZInter | ZUnionStore | ZInterStore => "numkeys options",
        ZDiff | ZDiffStore => "numkeys | numkeys options",
        ZInterCard | SInterCard => "numkeys | numkeys LIMIT count",
        ZAdd => "scored_members | options scored_members | options score member",
        ZIncrBy => "score member",
        ZRemRangeByRank | LRange | LTrim => "index index",
        ZMPop => "numkeys MIN | numkeys max COUNT count",
        LMPop => "numkeys RIGHT | numkeys left COUNT count | numkeys RIGHT count count",
        SUnion | SInter | SDiff => "keys",
        SUnionStore | SInterStore | SDiffStore => "key keys",
        SMove => "key member",
        LIndex => "index",
        LPos => "member options",
        LInsert => "BEFORE member member | after member member",
        // Valkey truncates this index to 32 bits.
        LSet => "length member | -1 member | -3 member",
        LRem => "count member",
        LMove => "key LEFT LEFT | key left RIGHT | key RIGHT left | key RIGHT RIGHT",
        RPopLPush => "key",
        _ => "",
    }
}

pub(crate) fn get_option_names(id: CommandId) -> &'static str {
    match id {
        ZAdd => "NX xx GT lt CH INCR",
        ZScan | SScan => "MATCH MATCH MATCH NOSCORES",
        ZUnion | ZInter | ZDiff | ZUnionStore | ZInterStore | ZDiffStore => {
            "WEIGHTS AGGREGATE WITHSCORES"
        }
        LPos => "RANK COUNT MAXLEN",
        ZRange | ZRangeStore => "REV LIMIT WITHSCORES",
        _ => "LIMIT LIMIT withscores WITHSCORES REV",
    }
}

pub(crate) fn choose_comparison(id: CommandId, arguments: &[Vec<u8>]) -> Comparison {
    match id {
        SMembers | SUnion | SInter | SDiff => Comparison::Unordered { width: 1 },
        SPop | SRandMember | ZRandMember => Comparison::Shape,
        ZScan | SScan => {
            let has_scores = id == ZScan && !arguments.iter().any(|word| word == b"NOSCORES");
            let width = 1 + usize::from(has_scores);
            Comparison::Elements(vec![Comparison::Exact, Comparison::Unordered { width }])
        }
        _ => Comparison::Exact,
    }
}

/// Valkey keeps the sign of a zero score. It prints 17 digits in the `ZSCAN` of a large sorted set,
/// and for a few other scores that have a shorter form. No generated member changes by this.
pub(crate) fn normalize_scores(comparison: &Comparison, reply: &mut Reply) {
    match reply {
        Reply::Text(_, text)
            if text == b"-0"
                || text.len() > 16
                || *comparison == Comparison::Unordered { width: 2 } =>
        {
            parse_score(text).inspect(|score| *text = format_score(*score).to_vec());
        }
        Reply::Aggregate(_, elements) => {
            for (index, element) in elements.iter_mut().enumerate() {
                match comparison {
                    Comparison::Elements(comparisons) => {
                        normalize_scores(&comparisons[index], element)
                    }
                    _ => normalize_scores(comparison, element),
                }
            }
        }
        _ => {}
    }
}

/// Appends `request`, with the requests that keep its unspecified effects out of the comparison.
pub(crate) fn push_request(pipeline: &mut Vec<Request>, id: CommandId, request: Request) {
    let key = request.arguments.get(1 + usize::from(id == ZRangeStore)).cloned();
    let create_request = |template: &str| {
        let key = key.as_deref()?;
        let words =
            template.split(' ').map(|word| if word == "key" { key } else { word.as_bytes() });
        Some(Request { arguments: words.map(Vec::from).collect(), comparison: Comparison::Exact })
    };
    // A range of members is defined only if all scores are equal.
    if matches!(id, ZLexCount | ZRangeByLex | ZRevRangeByLex | ZRemRangeByLex)
        || request.arguments.iter().any(|word| word == b"BYLEX")
    {
        pipeline.extend(create_request("ZUNIONSTORE key 1 key WEIGHTS 0"));
    }
    pipeline.push(request);
    if id == SPop {
        pipeline.extend(["SCARD key", "DEL key"].into_iter().filter_map(create_request));
    }
}
