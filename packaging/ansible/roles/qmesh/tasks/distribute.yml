---
- name: Ask
  ansible.builtin.import_tasks: ask.yml

- name: List the signed manifests
  ansible.builtin.set_fact:
    qmesh_manifests: "{{ qmesh_signed[: qmesh_up_to | default(qmesh_signed | length) | int] }}"

- name: Require a signed manifest
  ansible.builtin.assert:
    that: qmesh_manifests | length > 0
    fail_msg: "{{ qmesh_office_path }}/manifests is empty: draft, sign and install a manifest there first"
    quiet: true

- name: Leave a host stopped that is on another branch, or has missed a forced handover or its revocation, unless it gets all manifests
  ansible.builtin.assert:
    that: qmesh_running or qmesh_missed.rc | default(1) == 1 or qmesh_manifests == qmesh_signed
    fail_msg: "{{ inventory_hostname }} stays stopped until the running hosts have taken all manifests: {{ qmesh_missed.stdout | default('') }}"
    quiet: true

# Only the host can tell whether what it holds under a number is the office's, so it is always given the newest.
- name: Give the host the manifests that it lacks
  vars:
    qmesh_held: "{{ (qmesh_status.stdout | from_json).manifest if qmesh_answers else 0 }}"
    qmesh_lacks: "{{ qmesh_held | int < qmesh_manifests | length }}"
    qmesh_new: "{{ qmesh_manifests[qmesh_held | int :] or qmesh_manifests[-1:] }}"
    qmesh_copies: "{{ qmesh_new | map('basename') | map('regex_replace', '^', qmesh_dir + '/incoming/') | list }}"
  block:
    - name: Copy them
      ansible.builtin.copy:
        src: "{{ item }}"
        dest: "{{ qmesh_dir }}/incoming/"
        mode: "0644"
        directory_mode: "0755"
      loop: "{{ qmesh_new }}"
      changed_when: qmesh_lacks | bool
    - name: Install them on a host that does not answer
      ansible.builtin.command:
        argv: "{{ qmesh_run + ['manifest', 'install'] + qmesh_copies }}"
      when: not qmesh_answers
      changed_when: true
    - name: Publish them to a running host
      ansible.builtin.command:
        argv: "{{ qmesh_run + ['manifest', 'publish', item] + (['--anyway'] if qmesh_publish_anyway | bool else []) }}"
      loop: "{{ qmesh_copies if qmesh_answers else [] }}"
      # A host that takes up a new key restarts, perhaps before it has answered.
      register: qmesh_published
      until: qmesh_published.rc == 0 or 'does not answer' not in qmesh_published.stderr
      retries: 15
      delay: 2
      changed_when: qmesh_lacks | bool
      failed_when: false
    # A host that is retired or revoked halts as soon as a neighbour brings it that manifest.
    - name: Ask its newest manifest whether it is out of the mesh
      ansible.builtin.shell:
        cmd: |
          for last in {{ qmesh_dir | quote }}/manifests/*.manifest; do :; done
          {{ qmesh_run | map('quote') | join(' ') }} manifest show "$last" | grep -F {{ ('host "' + inventory_hostname + '" (re') | quote }}
      register: qmesh_shown
      check_mode: false
      changed_when: false
      failed_when: false
    - name: Note what it refused, and how many it holds now
      vars:
        qmesh_failures: "{{ qmesh_published.results | default([]) | selectattr('rc', 'defined') | selectattr('rc') | map(attribute='stderr') | list }}"
        qmesh_refused: "{{ qmesh_failures | reject('search', 'does not answer') | list if qmesh_shown.rc == 0 else qmesh_failures }}"
      ansible.builtin.set_fact:
        qmesh_out: "{{ qmesh_shown.rc == 0 }}"
        qmesh_refusals: "{{ qmesh_refused }}"
        qmesh_taken: "{{ qmesh_manifests | length - qmesh_refused | length if qmesh_lacks | bool or not qmesh_refused else 0 }}"
    # The run fails for this at its end. To fail here would keep new hosts from the manifests that were taken.
    - name: Show what it refused
      ansible.builtin.debug:
        var: qmesh_refusals
      when: qmesh_refusals | length > 0
    - name: Remove the copies
      ansible.builtin.file:
        path: "{{ qmesh_dir }}/incoming"
        state: absent
      changed_when: qmesh_lacks | bool

- name: Note that it took them
  ansible.builtin.set_fact:
    qmesh_given: true
  when: qmesh_refusals | length == 0

- name: Start the service
  ansible.builtin.systemd:
    name: qmesh
    enabled: true
    state: started
  when: qmesh_package | length > 0 and not qmesh_out

- name: Start a binary that is not running
  ansible.builtin.import_tasks: start.yml
  when: not qmesh_running and not qmesh_out

# Ansible can lose the output of a command that ends while its machine stalls.
- name: Read all of the host's credentials
  ansible.builtin.command:
    argv: "{{ qmesh_run + ['credential', '--all'] }}"
  register: qmesh_credentials
  until: qmesh_credentials.rc != 0 or qmesh_credentials.stdout | length > 0
  delay: 1
  check_mode: false
  when: (qmesh_running or not ansible_check_mode) and not qmesh_out
  changed_when: false
  no_log: true

- name: Write them for the agents' installer
  ansible.builtin.copy:
    content: "{{ qmesh_credentials.stdout }}\n"
    dest: "{{ qmesh_credentials_file }}"
    mode: "0600"
  when: qmesh_credentials is not skipped
  no_log: true
