---
- name: Ask
  ansible.builtin.import_tasks: ask.yml

- name: List the signed manifests
  ansible.builtin.set_fact:
    qmesh_manifests: "{{ query('ansible.builtin.fileglob', qmesh_office_path + '/manifests/*.manifest') | sort }}"

- name: Require a signed manifest
  ansible.builtin.assert:
    that: qmesh_manifests | length > 0
    fail_msg: "{{ qmesh_office_path }}/manifests is empty: draft, sign and install a manifest there first"
    quiet: true

- name: Note whom the host holds a proof against
  ansible.builtin.set_fact:
    qmesh_accused: "{{ qmesh_troubled | selectattr('state', 'in', ['STATE_REMOVED', 'STATE_CONFINED']) | map(attribute='name') | unique }}"
  vars:
    qmesh_troubled: "{{ (qmesh_status.stdout | from_json).troubled if qmesh_running else [] }}"

- name: Gather the word of all hosts # noqa: run-once[task]
  ansible.builtin.set_fact:
    qmesh_accusations: "{{ ansible_play_hosts | map('extract', hostvars, 'qmesh_accused') | flatten }}"
    qmesh_answers: "{{ ansible_play_hosts | map('extract', hostvars, 'qmesh_running') | select | list | length }}"
  run_once: true

# One host's word is not enough, or an intruder could keep its own revocation from all others.
- name: Take a host for quarantined if half of the running hosts say so
  ansible.builtin.set_fact:
    qmesh_quarantined: "{{ 2 * qmesh_accusations.count(inventory_hostname) >= [qmesh_answers | int, 1] | max }}"

- name: Leave out a quarantined host, which could spread a manifest that the others refuse
  when: qmesh_quarantined and inventory_hostname not in qmesh_readmit
  block:
    - name: Say so
      ansible.builtin.debug:
        msg: "{{ inventory_hostname }} is quarantined, and is left as it is. Once it is cleaned, name it in qmesh_readmit."
    - name: End its play
      ansible.builtin.meta: end_host

- name: Publish first to the running hosts in good standing, which refuse to end a quarantine unasked
  ansible.builtin.import_tasks: give.yml
  when: qmesh_running and not qmesh_quarantined
  any_errors_fatal: true

- name: Then give the manifests to the rest
  ansible.builtin.import_tasks: give.yml
  when: not qmesh_running or qmesh_quarantined

- name: Start the service
  ansible.builtin.systemd:
    name: qmesh
    enabled: true
    state: started
  when: qmesh_package | length > 0

- name: Start a binary that is not running
  ansible.builtin.import_tasks: start.yml
  when: not qmesh_running

- name: Read all of the host's credentials
  ansible.builtin.command:
    argv: "{{ qmesh_run + ['credential', '--all'] }}"
  register: qmesh_credentials
  check_mode: false
  when: qmesh_running or not ansible_check_mode
  changed_when: false
  no_log: true

- name: Write them for the agents' installer
  ansible.builtin.copy:
    content: "{{ qmesh_credentials.stdout }}\n"
    dest: "{{ qmesh_credentials_file }}"
    mode: "0600"
  when: qmesh_credentials is not skipped
  no_log: true
