//! An explicit-state model of Raft with membership changes, in which a follower can acknowledge a write, and a read
//! takes a follower's term to a leader.
//!
//! An election, and a follower's append with its sync, are atomic steps. The messages of the read and of the write can
//! be delayed for any time. Each rule is also left out once, to show that the model finds the violation that it prevents.

use rustc_hash::FxHashSet;

const REPLICA_COUNT: usize = 4;
/// Sets of voters, as bits. Replica 3 is added, and then replica 1 is removed.
const CONFIGURATIONS: [u8; 3] = [0b0111, 0b1111, 0b1101];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A follower states its term after the read has started.
    FreshConfirmation,
    /// The stated term is the leader's.
    ConfirmationTerm,
    /// The leader and the term confirmation are a majority of the leader's configuration.
    ConfirmationQuorum,
    /// The leader has synced the entry before it lets a follower answer.
    LeaderSync,
    /// The follower is still in the leader's term when it answers.
    FollowerTerm,
    /// The leader and that follower are a majority of the leader's configuration.
    FollowerQuorum,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Payload {
    Empty,
    Write,
    NextConfiguration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    is_leader: bool,
    /// The term and the payload of each entry.
    log: Vec<(u8, Payload)>,
    committed_count: usize,
    /// The last entry is the write, and a crash would lose it.
    has_unsynced_write: bool,
}

impl Replica {
    fn count_committed(&self, payload: Payload) -> usize {
        self.log[..self.committed_count].iter().filter(|entry| entry.1 == payload).count()
    }

    /// A configuration takes effect when it is applied.
    fn get_voters(&self) -> u8 {
        CONFIGURATIONS[self.count_committed(Payload::NextConfiguration)]
    }

    fn is_quorum(&self, members: u8) -> bool {
        2 * (members & self.get_voters()).count_ones() > self.get_voters().count_ones()
    }

    fn is_least_quorum(&self, members: u8) -> bool {
        self.is_quorum(members) && members.count_ones() == self.get_voters().count_ones() / 2 + 1
    }

    fn is_serving(&self) -> bool {
        self.is_leader && self.log[..self.committed_count].last().is_some_and(|entry| entry.0 == self.term)
    }

    fn find_write(&self) -> Option<usize> {
        self.log.iter().position(|entry| entry.1 == Payload::Write)
    }

    fn get_last_position(&self) -> (Option<u8>, usize) {
        (self.log.last().map(|entry| entry.0), self.log.len())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; REPLICA_COUNT],
    /// The term and the index of the write's entry.
    write: Option<(u8, usize)>,
    /// The follower that may acknowledge the write.
    delegate: Option<usize>,
    /// The read starts with the acknowledgment, because no earlier read can be stale.
    is_acknowledged: bool,
    /// A follower and the term that it stated.
    term_confirmation: Option<(usize, u8)>,
}

#[derive(Clone, Copy)]
struct Scope {
    max_term: u8,
    configuration_change_count: usize,
    /// The replicas that take part, as bits.
    members: u8,
}

/// Many terms and membership changes together would make too many states.
const SCOPES: [Scope; 2] = [
    Scope { max_term: 4, configuration_change_count: 0, members: 0b0111 },
    Scope { max_term: 2, configuration_change_count: 2, members: 0b1111 },
];

struct Model {
    scope: Scope,
    omitted_rule: Option<Rule>,
}

fn iterate_members(members: u8) -> impl Iterator<Item = usize> {
    (0..REPLICA_COUNT).filter(move |index| members >> index & 1 == 1)
}

impl Model {
    fn passes(&self, rule: Rule, is_satisfied: bool) -> bool {
        is_satisfied || self.omitted_rule == Some(rule)
    }

    /// Returns whether a leader that lacks the acknowledged write would answer the read.
    fn has_stale_read(&self, state: &State) -> bool {
        let Some((follower, term)) = state.term_confirmation.filter(|_| state.is_acknowledged) else { return false };
        state.replicas.iter().enumerate().any(|(index, leader)| {
            leader.is_serving()
                && self.passes(Rule::ConfirmationTerm, term == leader.term)
                && self.passes(Rule::ConfirmationQuorum, leader.is_quorum(1 << index | 1 << follower))
                && leader.find_write().is_none()
        })
    }

    /// Passes each step that the replica `index` can take to `add_step`.
    fn list_steps(&self, state: &State, index: usize, add_step: &mut impl FnMut(&dyn Fn(&mut State))) {
        let replica = &state.replicas[index];
        for voters in (0..1 << REPLICA_COUNT).filter(|voters| voters >> index & 1 == 1) {
            let term = 1 + iterate_members(voters).map(|voter| state.replicas[voter].term).max().unwrap();
            let grants_vote = |voter: &Replica| voter.get_last_position() <= replica.get_last_position();
            if term <= self.scope.max_term
                && replica.is_least_quorum(voters)
                && iterate_members(voters).all(|voter| grants_vote(&state.replicas[voter]))
            {
                add_step(&|next| {
                    for voter in iterate_members(voters) {
                        next.replicas[voter] = Replica {
                            term,
                            is_leader: false,
                            has_unsynced_write: false,
                            ..next.replicas[voter].clone()
                        };
                    }
                    next.replicas[index].is_leader = true;
                    next.replicas[index].log.push((term, Payload::Empty));
                });
            }
        }
        if state.term_confirmation.is_none() && self.passes(Rule::FreshConfirmation, state.is_acknowledged) {
            add_step(&|next| next.term_confirmation = Some((index, replica.term)));
        }
        if let Some((term, write_index)) = state.write
            && state.delegate == Some(index)
            && replica.log.get(write_index) == Some(&(term, Payload::Write))
            && self.passes(Rule::FollowerTerm, replica.term == term)
        {
            add_step(&|next| next.is_acknowledged = true);
        }
        if replica.is_leader {
            self.list_leader_steps(state, index, add_step);
        }
    }

    fn list_leader_steps(&self, state: &State, index: usize, add_step: &mut impl FnMut(&dyn Fn(&mut State))) {
        let leader = &state.replicas[index];
        for follower in iterate_members(self.scope.members & !(1 << index)) {
            if state.replicas[follower].term <= leader.term {
                add_step(&|next| {
                    next.replicas[follower] = Replica { is_leader: false, has_unsynced_write: false, ..leader.clone() }
                });
                // An append can also end with the write of an earlier term.
                if let (Some(write_index), None) = (leader.find_write(), state.replicas[follower].find_write()) {
                    let log = &leader.log[..=write_index];
                    let committed_count = leader.committed_count.min(write_index);
                    add_step(&|next| {
                        next.replicas[follower] =
                            Replica { term: leader.term, log: log.to_vec(), committed_count, ..Replica::default() }
                    });
                }
            }
            if state.write.is_some_and(|(term, _)| term == leader.term)
                && state.delegate.is_none()
                && self.passes(Rule::LeaderSync, !leader.has_unsynced_write)
                && self.passes(Rule::FollowerQuorum, leader.is_quorum(1 << index | 1 << follower))
            {
                add_step(&|next| next.delegate = Some(follower));
            }
        }
        if leader.has_unsynced_write {
            add_step(&|next| next.replicas[index].has_unsynced_write = false);
            return add_step(&|next| {
                next.replicas[index] = Replica { is_leader: false, has_unsynced_write: false, ..leader.clone() };
                next.replicas[index].log.pop();
            });
        }
        let has_log =
            |&member: &usize| state.replicas[member].term == leader.term && state.replicas[member].log == leader.log;
        if leader.is_quorum(iterate_members(u8::MAX).filter(has_log).map(|member| 1 << member).sum()) {
            add_step(&|next| {
                next.replicas[index].committed_count = leader.log.len();
                next.is_acknowledged |= next.replicas[index].count_committed(Payload::Write) > 0;
            });
        }
        if leader.committed_count < leader.log.len() {
            return;
        }
        if leader.count_committed(Payload::NextConfiguration) < self.scope.configuration_change_count {
            add_step(&|next| next.replicas[index].log.push((leader.term, Payload::NextConfiguration)));
        }
        if state.write.is_none() {
            add_step(&|next| {
                next.write = Some((leader.term, leader.log.len()));
                next.replicas[index].has_unsynced_write = true;
                next.replicas[index].log.push((leader.term, Payload::Write));
            });
        }
    }

    /// Visits every reachable state, and returns one with a stale read.
    fn find_violation(&self) -> Option<State> {
        let follower = Replica { term: 1, log: vec![(1, Payload::Empty)], committed_count: 1, ..Replica::default() };
        let replicas = std::array::from_fn(|index| Replica { is_leader: index == 0, ..follower.clone() });
        let mut unexplored = vec![State { replicas, ..State::default() }];
        let mut visited = FxHashSet::from_iter(unexplored.clone());
        while let Some(state) = unexplored.pop() {
            if self.has_stale_read(&state) {
                return Some(state);
            }
            let mut add_step = |apply_step: &dyn Fn(&mut State)| {
                let mut next = state.clone();
                apply_step(&mut next);
                if !visited.contains(&next) {
                    visited.insert(next.clone());
                    unexplored.push(next);
                }
            };
            iterate_members(self.scope.members).for_each(|index| self.list_steps(&state, index, &mut add_step));
        }
        println!("state_count={}", visited.len());
        None
    }
}

fn find_violation(omitted_rule: Option<Rule>) -> Option<State> {
    SCOPES.into_iter().find_map(|scope| Model { scope, omitted_rule }.find_violation())
}

#[test]
fn test_read_sees_acknowledged_write_in_every_reachable_state() {
    assert_eq!(find_violation(None), None);
}

#[test]
fn test_each_rule_prevents_a_stale_read() {
    for rule in [
        Rule::FreshConfirmation,
        Rule::ConfirmationTerm,
        Rule::ConfirmationQuorum,
        Rule::LeaderSync,
        Rule::FollowerQuorum,
        Rule::FollowerTerm,
    ] {
        assert!(find_violation(Some(rule)).is_some(), "rule={rule:?}");
    }
}
