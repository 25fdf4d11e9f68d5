//! A recursive descent parser from expression text to a template: nodes that still contain placeholders.
//!
//! ```text
//! condition  = and {OR and};  and = not {AND not};  not = NOT not | "(" condition ")" | function | comparison
//! comparison = operand (comparator operand | BETWEEN operand AND operand | IN "(" operand {"," operand} ")")
//! update     = {SET path "=" operand [("+" | "-") operand], ... | REMOVE path, ... | (ADD | DELETE) path :value, ...}
//! projection = path {"," path};  path = name {"." name | "[" integer "]"}
//! ```
//!
//! Invariant: recursion is bounded by `MAX_DEPTH`, here and in everything that interprets the result.

use super::lexer::{Token, TokenKind, is_reserved_word};
use super::operator::{FUNCTIONS, Function, FunctionRole, get_operator_name};
use crate::error::{Result, ValidationError};
use crate::item::MAX_NESTING_LEVELS;
use crate::node::{Node, tag, wrap_in_node};

const MAX_EXPRESSION_BYTES: usize = 4096;
const MAX_OPERATOR_COUNT: usize = 300;
const MAX_IN_OPERAND_COUNT: usize = 100;
/// SDK expression builders add a pair of parentheses per operator.
const MAX_DEPTH: usize = MAX_OPERATOR_COUNT;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Grammar {
    Condition,
    Update,
    Projection,
}

/// Returns one condition node, a sequence of action nodes or a sequence of path nodes.
pub(super) fn parse_template(grammar: Grammar, source: &str) -> Result<Vec<u8>> {
    if source.len() > MAX_EXPRESSION_BYTES {
        return Err(ValidationError::new(format!(
            "Expression size has exceeded the maximum allowed size; expression size: {}, limit: {MAX_EXPRESSION_BYTES}",
            source.len()
        )));
    }
    let token = Token::read_at(source, 0);
    if token.kind == TokenKind::End {
        return Err(ValidationError::new("The expression can not be empty;"));
    }
    let output = Vec::with_capacity(source.len() * 2);
    let mut parser = Parser { source, grammar, token, previous_offset: 0, depth: 0, operator_count: 0, output };
    match grammar {
        Grammar::Condition => parser.parse_disjunction().map(|_| ())?,
        Grammar::Update => parser.parse_update()?,
        Grammar::Projection => parser.parse_list(Parser::parse_path).map(|_| ())?,
    }
    parser.expect_token(TokenKind::End)?;
    Ok(parser.output)
}

struct Parser<'a> {
    source: &'a str,
    grammar: Grammar,
    /// The next token to consume.
    token: Token<'a>,
    previous_offset: usize,
    depth: usize,
    operator_count: usize,
    output: Vec<u8>,
}

/// Whether a parsed condition is enclosed in parentheses as a whole.
type IsParenthesized = bool;

impl<'a> Parser<'a> {
    fn peek_second_token(&self) -> Token<'a> {
        Token::read_at(self.source, self.token.get_end_offset())
    }

    fn advance_token(&mut self) {
        self.previous_offset = self.token.offset;
        self.token = self.peek_second_token();
    }

    fn advance_if(&mut self, is_match: bool) -> bool {
        if is_match {
            self.advance_token();
        }
        is_match
    }

    fn consume_symbol(&mut self, symbol: char) -> bool {
        self.advance_if(self.token.kind == TokenKind::Symbol(symbol))
    }

    fn consume_keyword(&mut self, keyword: &str) -> bool {
        self.advance_if(self.token.is_keyword(keyword))
    }

    fn expect_token(&mut self, kind: TokenKind) -> Result<()> {
        if self.advance_if(self.token.kind == kind) { Ok(()) } else { Err(self.create_syntax_error()) }
    }

    fn create_syntax_error(&self) -> ValidationError {
        let token = if self.token.kind == TokenKind::End { "<EOF>" } else { self.token.text };
        let context = self.source[self.previous_offset..self.peek_second_token().get_end_offset()].trim_ascii();
        ValidationError::new(format!("Syntax error; token: \"{token}\", near: \"{context}\""))
    }

    /// Runs `parse` one nesting level deeper.
    fn parse_nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return Err(ValidationError::new(format!("The expression has more than {MAX_DEPTH} nesting levels")));
        }
        self.depth += 1;
        let result = parse(self);
        self.depth -= 1;
        result
    }

    /// Parses comma-separated elements and returns their count.
    fn parse_list(&mut self, parse_element: impl Fn(&mut Self) -> Result<()>) -> Result<usize> {
        let mut element_count = 0;
        while element_count == 0 || self.consume_symbol(',') {
            parse_element(self)?;
            element_count += 1;
        }
        Ok(element_count)
    }

    /// Makes the output from `start` on the operands of `operator`.
    fn emit_operator(&mut self, operator: u8, start: usize) -> Result<()> {
        self.operator_count += 1;
        if self.grammar == Grammar::Update && self.operator_count > MAX_OPERATOR_COUNT {
            let message = format!("The expression contains too many operators; limit: {MAX_OPERATOR_COUNT}");
            return Err(ValidationError::new(message));
        }
        wrap_in_node(operator, start, &mut self.output);
        Ok(())
    }

    /// Consumes the token and emits its text as a node.
    fn emit_token(&mut self, node_tag: u8) {
        Node { tag: node_tag, payload: self.token.text.as_bytes() }.write(&mut self.output);
        self.advance_token();
    }

    fn parse_disjunction(&mut self) -> Result<IsParenthesized> {
        self.parse_chain(tag::OR, |parser| parser.parse_chain(tag::AND, Self::parse_negation))
    }

    fn parse_chain(
        &mut self,
        operator: u8,
        parse_term: impl Fn(&mut Self) -> Result<IsParenthesized>,
    ) -> Result<IsParenthesized> {
        let start = self.output.len();
        let keyword = get_operator_name(operator);
        let is_parenthesized = parse_term(self)?;
        if !self.token.is_keyword(keyword) {
            return Ok(is_parenthesized);
        }
        while self.consume_keyword(keyword) {
            parse_term(self)?;
        }
        self.emit_operator(operator, start).map(|()| false)
    }

    fn parse_negation(&mut self) -> Result<IsParenthesized> {
        let start = self.output.len();
        if self.consume_keyword("NOT") {
            self.parse_nested(Self::parse_negation)?;
            return self.emit_operator(tag::NOT, start).map(|()| false);
        }
        if !self.is_at_parenthesized_operand() && self.consume_symbol('(') {
            let is_parenthesized = self.parse_nested(Self::parse_disjunction)?;
            self.expect_token(TokenKind::Symbol(')'))?;
            return if is_parenthesized { Err(create_parentheses_error()) } else { Ok(true) };
        }
        match self.peek_function()? {
            Some(function) if function.role == FunctionRole::Condition => self.parse_call(function)?,
            _ => self.parse_comparison()?,
        }
        Ok(false)
    }

    /// Tells `(a) = :v` from `(a = :v)` by the token after the closing parenthesis.
    fn is_at_parenthesized_operand(&self) -> bool {
        if self.token.kind != TokenKind::Symbol('(') {
            return false;
        }
        let mut open_count = 0;
        let closing_index = self.source[self.token.offset..].bytes().position(|byte| {
            open_count += i32::from(byte == b'(') - i32::from(byte == b')');
            open_count == 0
        });
        closing_index.is_some_and(|index| {
            let next = Token::read_at(self.source, self.token.offset + index + 1);
            matches!(next.kind, TokenKind::Comparator(_)) || next.is_keyword("BETWEEN") || next.is_keyword("IN")
        })
    }

    fn parse_comparison(&mut self) -> Result<()> {
        let start = self.output.len();
        self.parse_operand()?;
        let operator = if let TokenKind::Comparator(operator) = self.token.kind {
            self.advance_token();
            self.parse_operand()?;
            operator
        } else if self.consume_keyword("BETWEEN") {
            self.parse_operand()?;
            if !self.consume_keyword("AND") {
                return Err(self.create_syntax_error());
            }
            self.parse_operand()?;
            tag::BETWEEN
        } else if self.consume_keyword("IN") {
            let operand_count = self.parse_operand_list()?;
            if operand_count > MAX_IN_OPERAND_COUNT {
                return Err(ValidationError::new(format!(
                    "The IN operator is provided with too many operands; number of operands: {operand_count}"
                )));
            }
            tag::IN
        } else {
            return Err(self.create_syntax_error());
        };
        self.emit_operator(operator, start)
    }

    /// Returns the function if the next tokens start a call.
    fn peek_function(&self) -> Result<Option<&'static Function>> {
        if self.token.kind != TokenKind::Word || self.peek_second_token().kind != TokenKind::Symbol('(') {
            return Ok(None);
        }
        let name = self.token.text;
        let function = FUNCTIONS.iter().find(|function| function.name == name);
        function.map(Some).ok_or_else(|| ValidationError::new(format!("Invalid function name; function: {name}")))
    }

    fn parse_call(&mut self, function: &Function) -> Result<()> {
        let start = self.output.len();
        self.advance_token();
        let operand_count = self.parse_nested(Self::parse_operand_list)?;
        if operand_count != function.operand_count {
            return Err(ValidationError::new(format!(
                "Incorrect number of operands for operator or function; operator or function: {}, \
                 number of operands: {operand_count}",
                function.name
            )));
        }
        self.emit_operator(function.tag, start)
    }

    fn parse_operand_list(&mut self) -> Result<usize> {
        self.expect_token(TokenKind::Symbol('('))?;
        let operand_count = self.parse_list(Self::parse_operand)?;
        self.expect_token(TokenKind::Symbol(')'))?;
        Ok(operand_count)
    }

    fn parse_operand(&mut self) -> Result<()> {
        if self.token.kind == TokenKind::ValuePlaceholder {
            self.emit_token(tag::VALUE_PLACEHOLDER);
            return Ok(());
        }
        if self.consume_symbol('(') {
            if self.token.kind == TokenKind::Symbol('(') {
                return Err(create_parentheses_error());
            }
            self.parse_nested(Self::parse_operand)?;
            return self.expect_token(TokenKind::Symbol(')'));
        }
        let allowed_role =
            if self.grammar == Grammar::Update { FunctionRole::UpdateOperand } else { FunctionRole::ConditionOperand };
        match self.peek_function()? {
            Some(function) if function.role == allowed_role => self.parse_call(function),
            Some(function) => Err(ValidationError::new(format!(
                "The function is not allowed to be used this way in an expression; function: {}",
                function.name
            ))),
            None => self.parse_path(),
        }
    }

    fn parse_path(&mut self) -> Result<()> {
        let start = self.output.len();
        self.parse_name()?;
        let mut level_count = 1;
        loop {
            if self.consume_symbol('.') {
                self.parse_name()?;
            } else if self.consume_symbol('[') {
                let index: u32 = self.token.text.parse().map_err(|_| self.create_syntax_error())?;
                Node { tag: tag::INDEX, payload: &index.to_be_bytes() }.write(&mut self.output);
                self.advance_token();
                self.expect_token(TokenKind::Symbol(']'))?;
            } else {
                break;
            }
            level_count += 1;
        }
        if level_count > MAX_NESTING_LEVELS {
            let message = format!("The document path has too many nesting levels; nesting levels: {level_count}");
            return Err(ValidationError::new(message));
        }
        wrap_in_node(tag::PATH, start, &mut self.output);
        Ok(())
    }

    fn parse_name(&mut self) -> Result<()> {
        match self.token.kind {
            TokenKind::NamePlaceholder => self.emit_token(tag::NAME_PLACEHOLDER),
            TokenKind::Word if is_reserved_word(self.token.text) => {
                let message = format!("Attribute name is a reserved keyword; reserved keyword: {}", self.token.text);
                return Err(ValidationError::new(message));
            }
            TokenKind::Word => self.emit_token(tag::NAME),
            _ => return Err(self.create_syntax_error()),
        }
        Ok(())
    }

    fn parse_update(&mut self) -> Result<()> {
        let mut is_clause_used = [false; 4];
        while self.token.kind != TokenKind::End {
            let action = (tag::SET..=tag::DELETE)
                .find(|&action| self.consume_keyword(get_operator_name(action)))
                .ok_or_else(|| self.create_syntax_error())?;
            if std::mem::replace(&mut is_clause_used[usize::from(action - tag::SET)], true) {
                return Err(ValidationError::new(format!(
                    "The \"{}\" section can only be used once in an update expression;",
                    get_operator_name(action)
                )));
            }
            self.parse_list(|parser| parser.parse_action(action))?;
        }
        Ok(())
    }

    fn parse_action(&mut self, action: u8) -> Result<()> {
        let start = self.output.len();
        self.parse_path()?;
        match action {
            tag::SET => {
                self.expect_token(TokenKind::Comparator(tag::EQUAL))?;
                self.parse_assigned_value()?;
            }
            tag::REMOVE => {}
            _ if self.token.kind == TokenKind::ValuePlaceholder => self.emit_token(tag::VALUE_PLACEHOLDER),
            _ => return Err(self.create_syntax_error()),
        }
        wrap_in_node(action, start, &mut self.output);
        Ok(())
    }

    /// Parses an operand, a sum or a difference, optionally in parentheses.
    fn parse_assigned_value(&mut self) -> Result<()> {
        let start = self.output.len();
        let mut is_open = self.consume_symbol('(');
        self.parse_operand()?;
        is_open = is_open && !self.consume_symbol(')');
        if let TokenKind::Symbol(symbol @ ('+' | '-')) = self.token.kind {
            self.advance_token();
            self.parse_operand()?;
            self.emit_operator(if symbol == '+' { tag::PLUS } else { tag::MINUS }, start)?;
        }
        if is_open { self.expect_token(TokenKind::Symbol(')')) } else { Ok(()) }
    }
}

fn create_parentheses_error() -> ValidationError {
    ValidationError::new("The expression has redundant parentheses;")
}
