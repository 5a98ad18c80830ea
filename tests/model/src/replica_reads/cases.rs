//! The configurations of the replica reads model, and the defects that each must detect.

use super::{Defect, ReplicaReads};
use crate::checker::Case;

pub fn list_cases() -> Vec<Case> {
    use Defect::*;
    let commits = ReplicaReads {
        witness_count: 3,
        batch_count: 2,
        term_count: 1,
        has_expiry: false,
        has_ingest: false,
        has_takeover: false,
        defect: None,
    };
    let one_batch = ReplicaReads { batch_count: 1, ..commits };
    let two_terms = ReplicaReads { witness_count: 2, term_count: 2, has_ingest: true, ..one_batch };
    let models: [(&str, ReplicaReads, &[Defect]); 5] = [
        (
            "commits",
            commits,
            &[
                StoreConfirmsMark,
                OwnerReadsDuringRound,
                MarkDecreases,
                WitnessAnswersEndedTerm,
                VisibleOnReceipt,
                VisibleFromStore,
                RoundBeforeArrival,
                IgnoreMarkedBatch,
                ReplicaAnswersEndedTerm,
                OneWitnessEndsTerm,
                ExposureEndsWithTerm,
            ],
        ),
        (
            "takeover",
            ReplicaReads { has_takeover: true, ..one_batch },
            &[
                MarkBeforeCommit,
                RevokedWitnessRecordsMark,
                VisibleFromOneWitness,
                ServeBeforeTermEnds,
            ],
        ),
        (
            "expiry",
            ReplicaReads { has_expiry: true, ..one_batch },
            &[PublishedClockSuffices, IgnoreMarkedClock, ExpireByWitnessClock],
        ),
        (
            "two terms, k = 2",
            two_terms,
            &[
                MarkInEndedTerm,
                FirstMarkIsVisibleBatch,
                IngestKeepsTerm,
                MissingMarkIsZero,
                ReplicaUsesOwnerQuorum,
            ],
        ),
        (
            "two terms and a takeover, k = 2",
            ReplicaReads { has_takeover: true, has_ingest: false, ..two_terms },
            &[],
        ),
    ];
    let mut cases = super::horizon::list_cases();
    for (name, model, defects) in models {
        let name = format!("replica reads: {name}");
        let case = Case::for_rules(&name, model);
        cases.push(if model.has_takeover && model.term_count > 1 {
            case.mark_large()
        } else {
            case
        });
        cases.extend(defects.iter().map(|&defect| {
            Case::for_defect(&name, defect, ReplicaReads { defect: Some(defect), ..model })
        }));
    }
    cases
}
